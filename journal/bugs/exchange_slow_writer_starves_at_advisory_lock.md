# A slow whole transaction that writes a row, takes a busy advisory lock and then reads never commits

Found by the model-run tests of the area `exchange`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G16, G28
- Expected: an automatic retry commits.
- Got: 40001 after 20 s.
- Cause: TransactionLocks::WaitForTables() reserves the lock for the retry only if the attempt has locked no row. A reservation after
    row locks reversed the lock order: see exchange_reserved_advisory_lock_deadlocks_with_row_lock.
- Repeats: 2 of 2 runs.

Fix: none yet.

Test: `tests/regressions/exchange_slow_writer_starves_at_advisory_lock.py`.
