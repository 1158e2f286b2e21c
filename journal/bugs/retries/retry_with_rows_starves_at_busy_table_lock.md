# A whole transaction that writes a row, takes a busy table lock, and then reads, never commits

Found by a model that read the code.

- Severity: promise (starvation)
- Trigger: plain use
- Promise: G16, G28
- Expected: the automatic retry commits, as it does if it takes the lock first (the control).
- Got: 40001 after 20 s.
- Cause: a table lock belongs to the ID of one attempt, so a retry cannot inherit it with its rows
  (src/coordinator/transaction/transaction_locks.cc). For the same reason, an UPDATE of a whole table after a busy table lock loses its
  reserved rows in each attempt.

Fix: none yet. A retry that acquired the table lock before its rows would reverse the lock order, and abort a writer that holds such a row after 20 ms.
The manager would have to transfer a granted lock to the ID of the next attempt, which needs a new logged command.

Test: `tests/regressions/retries/retry_with_rows_starves_at_busy_table_lock.py`.
