# After another coordinator's commit has been acknowledged, a transaction with an older snapshot skips its row as locked

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: ordinary fault (a data primary pauses for about 0.2 s)
- Promise: G24, Q1
- Expected: 40001, as in PostgreSQL 15 and as without the pause: no transaction holds the row, and it has changed since the snapshot.
- Got: no row from SKIP LOCKED, and 55P03 from NOWAIT.
- Cause: RequestAccess::WaitForPendingRelease() (src/datanode/request_access.cc) waits only for a holder that has finished according to
  the data node's mirror. A request with an older snapshot does not advance the mirror, and here it is read before the decision.
- Repeats: 4 of 4 runs; control 0 of 2.

Fix: a statement with NOWAIT or SKIP LOCKED that is not its transaction's first query takes a latest snapshot, as does each later
fetch of its portal. Its requests start only once the data node's mirror has that version, so they wait for the decision of a
holder that has finished. The cost is one round trip to the manager per such statement or fetch. Asking from the data node at each
prepared holder was rejected: a busy job queue would pay for it in every transaction.

Test: `tests/regressions/transactions/older_snapshot_skips_committed_row.py`.
