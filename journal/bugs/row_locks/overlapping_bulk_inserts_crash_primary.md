# A data primary crashes when a transaction locks a row of its own large INSERT while two older transactions wait for that key

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L14, G24
- Expected: the SELECT ... FOR UPDATE returns the row, and every node keeps running.
- Got: the primary ends with SIGSEGV, and the three transactions get 40001.
- Cause: src/datanode/request_access.cc:161 restores the spilled row's lock to a writer that is already in that lock's
  queue. FindGrantableWaiter() (lock_table.cc:133) examines only the queue's head, so the writer waits without a blocker,
  and deadlock_detector.cc:42 dereferences the null result of FindBlocker(). This is from the code; there is no stack trace.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: as in [transactions/two_transactions_commit_the_same_primary_key](../transactions/two_transactions_commit_the_same_primary_key.md). With a trace in
the unfixed code, the seeds 5157 and 12723 of `simulation_test` restored a lock to a writer in that lock's queue just before they crashed.
They passed with this fix as the only change.

Test: `tests/regressions/row_locks/overlapping_bulk_inserts_crash_primary.py`.
