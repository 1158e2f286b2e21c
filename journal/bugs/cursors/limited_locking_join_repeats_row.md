# A cursor over a one-to-many join with LIMIT and FOR UPDATE OF returns a row twice, after its transaction has updated a fetched row

Found by the model-run tests of the area `replay`. Line numbers are those of the tested commit.

- Severity: wrong (regression of e7e18723)
- Trigger: plain use. The query has no ORDER BY, or one that leaves ties between the joined rows of a locked row.
- Promise: Q1, Q4
- Expected: each payment at most once, as in PostgreSQL 15 and at 7fa759d.
- Got: some payments twice, without an error.
- Cause: ContinueAfterLimitOperator (src/sql/executor/buffer_operators.cc) runs the join again, and skips the first N rows for each key of
  the locked tables (BuildContinuableInput() in src/sql/planner/lock_recheck.cc). These keys do not identify a joined row, and the second
  run yields the payments of an account in another order.
- Repeats: 3 of 3 runs; control, which locks both tables, 0 of 1; 7fa759d 0 of 1.

Fix: in a join, all columns together identify a row.

Test: `tests/regressions/cursors/limited_locking_join_repeats_row.py`.
