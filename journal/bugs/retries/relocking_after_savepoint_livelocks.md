# Whole transactions that take an advisory lock again after ROLLBACK TO fail each other, and get 40001 after 20 s

Found by the model-run tests of the area `exchange`. Line numbers are those of the tested commit.

- Severity: hang and needless failure; a regression since 0dd6aaf and 45c4b11
- Trigger: plain use (4 clients send a query, a lock within a savepoint, ROLLBACK TO, the same lock and a read in one query string)
- Promise: G16, G25; docs/locks.md: "A holder that fails for this reason does not fail the next one"
- Expected: all commit, as in 0dd6aaf.
- Got: almost no commits, and 40001 after 20 s.
- Cause: since b96d5ddd, HandleMissedHolder() (src/coordinator/transaction/transaction_locks.cc) reserves the lock for the retry. Acquire()
erases the reservation at the first grant, so ROLLBACK TO passes the lock to the next client's reservation. That client's ROLLBACK TO
counts as a release after this snapshot. The queue keeps the clients in this order, and no random backoff separates them.
- Repeats: 3 of 3 runs; control 0 of 2. The control releases the savepoint instead.

Fix: a failed read reserves no lock if its attempt has rolled one back, so the random backoff separates the clients again.

Test: `tests/regressions/retries/relocking_after_savepoint_livelocks.py`.
