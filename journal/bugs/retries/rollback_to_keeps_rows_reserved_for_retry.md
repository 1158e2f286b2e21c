# After a server-side retry, ROLLBACK TO leaves the rows of the undone UPDATE locked until the transaction ends

Found by the model-run tests of the area `ledger`. Line numbers are those of the tested commit.

- Severity: wrong answer, hang
- Trigger: plain use
- Promise: G16 (only the last attempt is visible), G24; docs/locks.md: a rollback completes once the data groups have released its row locks.
- Expected: after ROLLBACK TO, another session's SKIP LOCKED returns all 40 rows, and its UPDATE does not wait. The control has no retry.
- Got: SKIP LOCKED returns no row, and the UPDATE waits for as long as the transaction stays open.
- Cause: Retry() turns the locks of the outdated attempt into a reservation without a timeout, which only Commit() and Abort() release.
  DistributedTransaction::RollBackToCommand() (src/coordinator/transaction/distributed_transaction.cc) keeps reservations_ although an
  error has made the transaction interactive. TransactionLocks::RollBackToCommand() does clear reserved advisory locks in that case.
- Repeats: 3 of 3 runs; control 0 of 3. 45c4b11 fails too.

Fix: `ReleaseRetryReservations()` releases the rows and the global locks that were reserved for an automatic retry. It runs at each rollback
to a savepoint of a transaction that is no longer whole, and whenever the session [waits for its client](../retries/retry_keeps_reserved_rows_while_client_reads.md).
`EndWhole()` would be too early, because the deferred checks of a commit follow it and need their reserved rows.

Test: `tests/regressions/retries/rollback_to_keeps_rows_reserved_for_retry.py`.
