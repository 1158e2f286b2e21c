# A cursor or row-limited portal with LIMIT and FOR UPDATE fails on a row beyond its LIMIT, although the plain query succeeds

Found by the model-run tests of the area `fetches`. Line numbers are those of the tested commit.

- Severity: promise (regression of 51cd7f56)
- Trigger: plain use
- Promise: Q1, C1
- Expected: the IDs 1 and 2, as in PostgreSQL 15 with an index scan, at 7fa759d, and without a row limit.
- Got: 22P02 from row 6, in asyncpg's fetchrow() and in DECLARE.
- Cause: BuildNode(LockRows) in src/sql/planner/modification_nodes.cc resets child_request.limit if the plan rechecks its rows. The scans
  then evaluate the condition for a whole batch, and report the error of a row that is not needed.
- Repeats: 3 of 3 runs; control, without a row limit, 0 of 1.

Fix: the scans and sorts keep the LIMIT, as in the plain query. Only if a recheck omits a row of a result that has reached the
LIMIT does `ContinueAfterLimit` run the input again, without the LIMIT and under the same command ID. It skips the rows of the
first run by their keys, because tied rows can come in another order. The input is planned twice.

Test: `tests/regressions/cursors/locking_portal_evaluates_rows_beyond_limit.py`.
