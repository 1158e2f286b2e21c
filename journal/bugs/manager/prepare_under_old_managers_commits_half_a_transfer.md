# A transfer that prepared on one group under old copies of the managers commits there once the newest directories are put back

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: wrong (half a transfer is stored permanently, without an error)
- Trigger: operator action
- Promise: P2, G1, G3, and the remedy in docs/operations.md, Failures
- Expected: the total balance is unchanged, or a node stops with XX001. No transaction committed under the old copies.
- Got: the cluster serves the debit without its credit.
- Cause: a prepare records only its transaction ID, and not the managers' history that issued it. The newest managers issued that ID
  to another transaction, so max_logged_id is below their xmax (src/manager/manager_primary.cc:37), and they report it as committed.
- Repeats: 4 of 4 runs; control 0 of 2.

Fix: a data primary logs the managers' `HistoryPosition` when its ID changes, and when its version advances while a write is undecided. While a prepare or a
bulk load is undecided, each heartbeat has the position of the last write. If the managers' history lacks it, the primary exits with XX001 before it takes any
decision from the reply. Nothing is marked on disk, so the group serves again under the history that issued the ID. The cost is at most one small log record per heartbeat.

Aborting the prepare was rejected. The group cannot tell which history is the newest, and the other one may have committed the transaction on other groups.
[One heartbeat interval remains unchecked](../../lost-manager-state.md#undecided-writes). Other tests: `UndecidedPrepareTest`, `ManagerStateTest.EvictedHistoryIdIsNoMismatch`.

Test: `tests/regressions/manager/prepare_under_old_managers_commits_half_a_transfer.py`.
