# Whole transactions with a ROLLBACK TO before an advisory lock block each other, and fail with 40001 after 20 s

Found by the model-run tests of the area `promotion`. Line numbers are those of the tested commit.

- Severity: hang and needless failure; a regression since 0dd6aaf
- Trigger: plain use (6 clients send a query, a ROLLBACK TO, pg_advisory_xact_lock() and a read in one query string)
- Promise: G16, G25; docs/locks.md: "the automatic retry of a transaction keeps its transaction-level advisory locks"
- Expected: all commit, as in 0dd6aaf.
- Got: about 5 commits per second, and 5 of the 6 clients get 40001 after 20 s.
- Cause: since b96d5ddd, HandleMissedHolder() (src/coordinator/transaction/transaction_locks.cc) reserves the lock for the retry.
RollBackToCommand() clears reserved_locks_, so the retry queues again after its snapshot, and fails again. From the second retry on,
DistributedTransaction::Retry() sleeps for up to 100 ms while the reserved lock is held, which blocks all other clients of that lock.
- Repeats: 3 of 3 runs; control 0 of 2. The control releases the savepoint instead.

Fix: a whole transaction keeps its reserved locks through a ROLLBACK TO, and a retry with reserved locks has no random backoff.

Test: `tests/regressions/retries/retry_sleeps_with_reserved_advisory_lock.py`.
