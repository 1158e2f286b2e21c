# After a pause of its coordinator, an open transaction's pg_try_advisory_xact_lock() returns false for every free key, and it commits

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: ordinary fault
- Promise: G1, G25, Q1
- Expected: true, because no session has ever requested the keys, or 40001.
- Got: false for all 10 keys, so a worker skips all its jobs, and COMMIT succeeds.
- Cause: the manager answers kRefused for a transaction that the expiry has aborted (src/manager/global_lock_table.cc:66), and the coordinator
reports every refusal of a NOWAIT request as a lock conflict (src/coordinator/transaction/transaction_locks.cc:162-164).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a request that was lost with the session, or whose transaction has left the in-flight list, fails the attempt with 40001.

Test: `tests/regressions/global_locks/try_lock_refuses_free_lock_after_expiry.py`.
