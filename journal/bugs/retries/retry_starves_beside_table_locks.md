# A whole transaction that was aborted while it requested a table lock never runs again

Found by the model-run tests of the area `isolation`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G16, G29
- Expected: the transaction commits, or gets 40001 after at most 20 s of retries. 45c4b11 commits it.
- Got: no reply for as long as two other clients take turns with LOCK TABLE, 20 ms each.
- Cause: after the abort for a possible deadlock, TransactionLocks::WaitForBlockingTableLocks()
  (src/coordinator/transaction/transaction_locks.cc) loops until the table has no conflicting lock
  at the end of a random backoff. It joins no queue and has no deadline, so a table that is
  always locked by somebody starves it.
- Repeats: 2 of 2 runs; control 0 of 1; 45c4b11 0 of 1.

Fix: The backoff ends after 5 s, and the retry then joins the queue. The fix of the livelock of row writers had introduced the
unbounded wait.

Test: `tests/regressions/retries/retry_starves_beside_table_locks.py`.
