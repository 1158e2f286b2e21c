# A deferred constraint check waits for a row without a bound, if lock_timeout was set after the transaction's last query

Found by the model-run tests of the area `applications`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: C10, D12
- Expected: 55P03 after 100 ms, from COMMIT and from SET CONSTRAINTS, as on PostgreSQL 15.
- Got: Both wait until the row's holder ends. Here statement_timeout ends the wait with 57014 after 3 s.
- Cause: src/coordinator/session/state/transaction_block.cc (RunPendingChecks) does not call SetLockTimeout(), so the
    checks use the value that the last query has passed to the transaction.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the checks pass the session's current `lock_timeout` to the transaction.

Test: `tests/regressions/constraints/deferred_check_ignores_lock_timeout.py`.
