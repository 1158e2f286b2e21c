# An ALTER TABLE that fails with 23514 keeps its ADD CONSTRAINT ... UNIQUE USING INDEX, and the index stays renamed

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: D8, G12
- Expected: no constraint `email_key` after the error.
- Got: the constraint exists.
- Cause: src/sql/ddl/online_build.cc:141-155 runs the statement online. Its first step commits the change of
src/sql/ddl/constraints.cc:397-404, which has no builder_id, so FinishBuild() (src/sql/ddl/ddl_editor.cc:213) cannot undo it.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a statement with USING INDEX runs in one transaction. Writers wait while it validates any other constraint that it adds.

Test: `tests/regressions/ddl/failed_alter_table_keeps_using_index.py`.
