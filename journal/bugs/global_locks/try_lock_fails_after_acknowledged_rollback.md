# pg_try_advisory_xact_lock() returns false for a lock whose holder's ROLLBACK was acknowledged before

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: G25, Q1
- Expected: true, as no transaction holds the lock.
- Got: false in some of 1,000 attempts.
- Cause: src/coordinator/transaction/distributed_transaction.cc:343 only queues the abort for the manager, and ROLLBACK completes at
once, so the request of another event loop can reach the manager first.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: ROLLBACK, ROLLBACK TO, a failed statement and an online build wait until the manager has applied their releases. That costs one round
trip if they held a lock. The wait ends after 5 s, or 0.5 s for an error, so a longer outage of the manager can still cause such a refusal.
`ALockIsFreeOnceItsRollbackIsAcknowledged` forces the order.

Test: `tests/regressions/global_locks/try_lock_fails_after_acknowledged_rollback.py`.
