# A CASE that is the left operand of BETWEEN or IN (SELECT) runs the correlated subquery of a branch that the row does not reach

Found by the model-run tests of the area `queries`. Line numbers are those of the tested commit.

- Severity: error
- Trigger: plain use
- Promise: Q1. docs/sql.md exempts only uncorrelated subqueries.
- Expected: The CASE prevents the division by zero, as it does under `> 0` and in PostgreSQL.
- Got: 22012, also from 45c4b11.
- Cause: AddGuardedSubqueries() in src/sql/planner/subquery_guards.cc drops the guard of a subquery
    whose entry in `subquery_use_counts_` exceeds 1. BETWEEN copies its operand, and with it the
    reference to the subquery; IN (SELECT) presumably does too.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: BETWEEN evaluates such an operand once. For IN, the second use was in a subquery that had become a join, so only
reachable subqueries are counted now.


Test: `tests/regressions/queries/case_in_between_runs_skipped_subquery.py`.
