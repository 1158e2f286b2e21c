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

Fix: after the fourth failure, the retry takes its table locks before its first statement, as one without rows does after the second. That reverses its lock order, so the reservation ends after 50 ms plus twice
the time that the failed attempt took to reach its request. A transfer of the granted lock to the next attempt would keep the order, but needs a new logged command.

Cost: such a retry can abort a writer that holds one of its rows and waits for the table.

Test: `tests/regressions/retries/retry_with_rows_starves_at_busy_table_lock.py`.
