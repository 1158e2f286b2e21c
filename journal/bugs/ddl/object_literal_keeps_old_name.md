# A `regtype`, `regnamespace` or `regclass` literal in a default keeps its object's old name

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, O19
- Expected: after the renames, the defaults store the new names, as in PostgreSQL. A backup restores.
- Got: they store the old names. The backup exits with 0, and its restore stops before the rows:
type "state" does not exist.
- Cause: the stored constant has the name of its creation. IsObjectConstant()
(src/sql/catalog/format.cc:110) renames it only for printing, and omits `regtype`.
f3ce196 has a fix (journal/old-views.md, Literals).
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a default's object constants get their current names when a write is bound, and `regtype` is such a constant. A dump sets the
defaults and checks of domains after all types.

Test: `tests/regressions/ddl/object_literal_keeps_old_name.py`.
