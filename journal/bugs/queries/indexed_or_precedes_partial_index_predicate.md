# An OR over a partial expression index computes the expression for rows that the index's predicate excludes

Found by the model-run tests of the area `schemas`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use
- Promise: Q1, Q13
- Expected: the row, as in PostgreSQL 15 and in 7fa759d.
- Got: 22P02, if the predicate is written after the OR.
- Cause: since efa74124, SplitIndexedDisjunction() (src/sql/planner/access_path.cc) tests NOT (earlier branch) before the
  conjuncts that follow the OR. PostgreSQL tests the cheaper conjunct first.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: each filter first tests the conjuncts that cannot fail, and the earlier branches are excluded last unless the scan's own
branch can fail. `tests/sql/cases/guarded_expressions.sql` has further cases.

Test: `tests/regressions/queries/indexed_or_precedes_partial_index_predicate.py`.
