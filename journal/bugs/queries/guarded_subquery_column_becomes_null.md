# A joined column with an uncorrelated subquery is returned and stored as NULL if a CASE or COALESCE in a condition skips it

Found by the model-run tests of the area `reports`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, Q4, Q6, Q13
- Expected: default_limit is 100 in every row, and the UPDATE stores a balance of 110, as in PostgreSQL 15.
- Got: NULL in each row for which coalesce(credit_limit, default_limit) does not need its second operand. The UPDATE commits a
  NULL balance.
- Cause: src/sql/planner/plan_builder.cc:38 counts the uses of each subquery once, before the plan is built. AddLookups()
  (join_nodes.cc:147) then pushes the join condition below the right side's projection, and Substitute() copies the subquery
  into it. Its count is still 1, so subquery_guards.cc:146 runs it under the guard of the COALESCE, which leaves its column
  NULL in the other rows. The projection reuses that column (subquery_guards.cc:105).
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: AddSubquery() gives a result that is computed under a guard a new column, which only that use reads. A copy computes its own
result, so no value depends on the use count. `tests/sql/cases/guarded_expressions.sql` has further cases.

Test: `tests/regressions/queries/guarded_subquery_column_becomes_null.py`.
