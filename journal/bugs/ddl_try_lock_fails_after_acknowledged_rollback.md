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

Fix: none yet.

Test: `tests/regressions/ddl_try_lock_fails_after_acknowledged_rollback.py`.
