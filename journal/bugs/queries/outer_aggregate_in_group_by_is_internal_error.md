# Grouping by a select list subquery that has an aggregate of the outer query fails with XX000 instead of 42803

Found by the model-run tests of the area `memory`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1
- Expected: 42803, as in PostgreSQL 15 and as for an aggregate outside a subquery.
- Got: XX000, column "max" is not available in the plan.
- Cause: src/sql/binder/bind_grouping.cc:71 looks for aggregates only in the key's own expression (binder.cc:203). That a key
  reuses the subquery that was bound for the select list, where aggregates are allowed, is a guess.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `ContainsAggregate()` also finds the aggregates that the subqueries of a key use. `tests/sql/cases/query_levels.sql` has further cases.

Test: `tests/regressions/queries/outer_aggregate_in_group_by_is_internal_error.py`.
