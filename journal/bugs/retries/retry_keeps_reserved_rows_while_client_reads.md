# A retried transaction that waits for its client keeps rows locked which only its discarded attempt has selected

Found by a model that read the code.

- Severity: wrong answer, hang
- Trigger: plain use
- Promise: G16, G24
- Expected: SKIP LOCKED returns all 40 rows, because the last attempt has locked none. In the control, the first attempt locks none either.
- Got: no row, until the client has read the result.
- Cause: only Commit() and Abort() (src/coordinator/transaction/distributed_transaction.cc) release the reservations of a retry.

Fix: `SetIdle()`, which precedes every wait for the client, releases the reservations of an automatic retry.

Test: `tests/regressions/retries/retry_keeps_reserved_rows_while_client_reads.py`.
