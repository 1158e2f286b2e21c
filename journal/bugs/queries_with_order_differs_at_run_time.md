# WITH queries that change the same row can give another result than in PostgreSQL

Found by the model-run tests of the area `queries`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the results of PostgreSQL 15, whose manual leaves the order of such queries unspecified.
- Got: a DELETE that only an untaken branch reads runs first, and FOR UPDATE returns a row that an earlier query has updated.
- Cause: OrderModifications() in src/sql/planner/modification_order.cc orders the queries statically, and LockKeyOperator
in src/sql/executor/write_operators.cc omits only the rows that the command has deleted.
- Repeats: 1 of 1 runs; control 0 of 1.

Fix: none yet.

Test: `tests/regressions/queries_with_order_differs_at_run_time.py`.
