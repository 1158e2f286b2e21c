# GROUPING() of a subquery fails with 42803 although GROUP BY has the same subquery

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, Q5
- Expected: the grouping masks, as in PostgreSQL 15.
- Got: 42803.
- Cause: FindKey() in StatementBinder::AddGroupingMasks() (src/sql/binder/bind_grouping_sets.cc) does not match the repeated subquery.
- Repeats: 4 of 4 runs; control 0 of 1.

Fix: AddGroupingMasks() compares with MatchesKey(), as the select list does. `tests/sql/cases/grouping_subqueries.sql` has further
cases.

Test: `tests/regressions/queries/grouping_refuses_subquery_key.py`.
