# A coordinator that cannot reach the managers keeps rows reserved for a retry for 15 s

Found by the model-run tests of the area `record`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: P5, G5
- Expected: once the manager has expired the coordinator's session, its rows are free, so a write
  through a healthy coordinator commits within 10 s.
- Got: the write waits for 15 s.
- Cause: DistributedTransaction::Retry() (src/coordinator/transaction/distributed_transaction.cc:364)
  turns the locks into a reservation, which BeginNextAttempt() keeps until ManagerProxy::kTimeout.
  A reservation is in no heartbeat, and ends only with ReleaseRows or its link
  (src/datanode/coordinator_link.cc), so the session's expiry does not free it.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `RowReservations` releases its rows once the manager has not answered for 2 s. A retry that outlasts a slow manager failover can therefore
conflict on them once more.

Test: `tests/regressions/global_locks/reservation_outlives_expired_session.py`.
