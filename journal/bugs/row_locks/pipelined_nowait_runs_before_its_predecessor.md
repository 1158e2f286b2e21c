# In one query string, NOWAIT fails and SKIP LOCKED skips a row that is free once the preceding statement has its lock

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: G19, G24
- Expected: as when the statements run in order, the second statement returns its row.
- Got: 55P03 from NOWAIT, and no row from SKIP LOCKED.
- Cause: src/sql/executor/request_pattern.cc:73 ignores the wait policy, so the second statement starts early on another
  group while the first one still waits for the holder of both rows.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a plan with NOWAIT or SKIP LOCKED overlaps no other statement, and not the read of its snapshot. That costs it a round trip.

Test: `tests/regressions/row_locks/pipelined_nowait_runs_before_its_predecessor.py`.
