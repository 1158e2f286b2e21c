# A view's column fails in an outer join, for the rows that have no match in the view

Found by the model-run tests of the area `cascades`. Line numbers are those of the tested commit.

- Severity: wrong (a regression of efdbcf6)
- Trigger: plain use
- Promise: Q1, Q4
- Expected: NULL for account 2, as with PostgreSQL 15 and 0dd6aaf.
- Got: 22012, 22023 and 22P02, although the expressions succeed for every row of the view.
- Cause: PullUpFromChild() (src/sql/planner/late_evaluation.cc) moves a column above an outer join if its result is NULL for
    NULL inputs. A subexpression that is not strict, such as COALESCE, is then evaluated for the NULL-extended rows.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a column moves above an outer join only if each of its calls is strict in the nullable side.

Test: `tests/regressions/queries/outer_join_evaluates_column_without_match.py`.
