# After a pause of its coordinator, a transaction is told that it has an exclusive advisory lock that another session now holds

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: ordinary fault
- Promise: G1, G25, G27 (docs/locks.md: "If it comes back, the transactions that held locks fail with 40001")
- Expected: the former holder's pg_try_advisory_xact_lock() fails with 40001 or returns false.
- Got: it returns true 2 s after the coordinator has resumed, and pg_locks lists two granted exclusive locks on one key. The former
holder's queries succeed too, so a job that guards external work with the lock learns of the loss only at its COMMIT.
- Cause: a transaction-level request has no on_loss callback, so the expiry leaves held_keys unchanged, and AcquireTransactionLock()
answers from that set without CheckAlive() (src/coordinator/transaction/transaction_locks.cc:111-114). LOCK TABLE uses the same path.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the expiry marks each attempt that holds a lock, and its next plan or lock call fails with 40001. A call for a held lock also confirms
the session, which costs at most one round trip per 100 ms and transaction. `ACallAfterAnUndetectedExpiryFails` in
tests/simulation/schema_change forces it.

Test: `tests/regressions/global_locks/expired_transaction_lock_is_granted_twice.py`.
