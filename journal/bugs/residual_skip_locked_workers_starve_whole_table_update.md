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

Fix: none yet.

Test: `tests/regressions/residual_skip_locked_workers_starve_whole_table_update.py`.
