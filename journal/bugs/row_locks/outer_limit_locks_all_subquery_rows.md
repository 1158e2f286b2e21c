# LIMIT 1 FOR UPDATE on a view or subquery with OFFSET and no LIMIT locks all of its rows

Found by the model-run tests of the area `review`. Line numbers are those of the tested commit.

- Severity: minor (a regression against 45c4b11)
- Trigger: plain use
- Promise: G24, Q1
- Expected: As in PostgreSQL and 45c4b11, one row is locked, and NOWAIT ignores the other rows.
- Got: All 10 rows are locked, and NOWAIT fails with 55P03 for a row that the query does not return.
- Cause: Since 0e73b00, MoveLocksBelowLimits() puts LockRows below the innermost Limit, where the
    count of the outer Limit does not bound it.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a Limit without a count also makes the coordinator lock rows on demand. A locking query with only OFFSET therefore
needs separate requests for its locks, as one with LIMIT does.

Test: `tests/regressions/row_locks/outer_limit_locks_all_subquery_rows.py`.
