# An UPDATE that draws a random code for each row in a correlated subquery stores the same code in all rows

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, Q4, Q13
- Expected: 20 different codes in 20 rows.
- Got: 1 code.
- Cause: PlanBuilder::IsLoopInvariant(PlanNode) at src/sql/planner/plan_builder.cc:135 ignores volatile functions, so line 97
  caches the part of the subquery that reads no outer column. The overload for expressions (line 145) has the check.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: The reference to a correlated subquery with a volatile call is itself volatile, so every existing guard of a rewrite or a
cache covers it, and a volatile tree is never loop invariant. A volatile side of a join that is read for each left row is
materialized once. `tests/sql/cases/volatile_calls.sql` has related cases.

Test: `tests/regressions/queries/volatile_subquery_is_cached.py`.
