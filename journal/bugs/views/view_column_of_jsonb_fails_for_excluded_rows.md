# A view's column that is computed from jsonb, text or an array fails for rows that a join excludes

Found by the model-run tests of the area `archives`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1
- Expected: 5, as on PostgreSQL 15, whose manual does not guarantee this order of evaluation.
- Got: 22P02.
- Cause: src/sql/planner/late_evaluation.cc delays only columns with small inputs and results. Delaying all of them sent the large values
    between nodes, which made joins 10 to 90 times slower.
- Repeats: every run.

Fix: such a column is still computed below the join, but a data exception becomes its value, and is raised where the column is
read. Only the small result crosses the join, at the cost of two more calls per row. A column that a condition tests, or whose
result is text, jsonb or an array, still fails below the join. `tests/sql/cases/late_evaluation.sql` has further cases.

Test: `tests/regressions/views/view_column_of_jsonb_fails_for_excluded_rows.py`.
