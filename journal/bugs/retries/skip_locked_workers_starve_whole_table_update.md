# An UPDATE of a whole table fails with 40001 after 20 s while workers claim newly inserted rows with SKIP LOCKED

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: promise (starvation)
- Trigger: plain use
- Promise: G21
- Expected: the UPDATE finishes, as it does if the workers use a plain FOR UPDATE (the control).
- Got: 40001 after 20 s.
- Cause: RequestAccess::RespectsNewRowReservations() (src/datanode/request_access.cc) exempts SKIP LOCKED and NOWAIT from a retry's
  reservation of new rows. In each attempt, a worker changes a new row between the snapshot and the scan.
- Repeats: 4 of 4 runs; control 0 of 1.

Fix: after the third failure of an attempt with at least 256 locks in a storage, younger transactions' insertions into that storage wait for its
reservation. The fourth pass locks the last new rows, so no worker can outdate the fifth. `SKIP LOCKED` still skips no row that nobody has locked.

Cost: those insertions, and locks on absent keys, wait until the statement's transaction ends. If the waiter holds a row that the statement needs, it gets 40001.

Test: `tests/regressions/retries/skip_locked_workers_starve_whole_table_update.py`.
