# A cursor or a row limit evaluates rows that the client never fetches: they take session advisory locks, move currval and raise errors

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, C1, C7
- Expected: As in PostgreSQL, fetching one row takes one advisory lock and draws one sequence value, and an unfetched row raises no error.
- Got: asyncpg's fetchval() leaves 99 advisory locks after the client has unlocked its one job; currval is 100 after the fetched value 1;
    the first row fails with 22012 because of the third.
- Cause: src/coordinator/session/state/portal_rows.cc:24 and src/sql/executor/execution.cc:77 produce kBatchRowCount rows whatever
    the row limit is, also for a plan with volatile functions.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: A portal passes its row limit to the execution. Expressions without side effects that run on the data nodes are still
evaluated a chunk ahead, so their error can come before its row. `tests/sql/cases/volatile_calls.sql` has related cases.

Test: `tests/regressions/cursors/cursor_evaluates_unfetched_rows.py`.
