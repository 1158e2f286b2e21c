# An UPDATE of another column changes a generated column whose type was altered

Found by the model-run tests of the area `reports`.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the stored 0.3300, as in PostgreSQL 15, which recomputes the column only if it or one of its inputs is assigned.
- Got: 0.3333.
- Cause: BindAssignments() and the referential actions assigned every generated column.
- Repeats: every run.

Fix: both assign only the generated columns that read an assigned column, or that the statement sets to DEFAULT.

Test: `tests/regressions/constraints/unrelated_update_recomputes_generated_column.py`.
