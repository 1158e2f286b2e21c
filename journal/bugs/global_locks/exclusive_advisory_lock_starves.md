# An exclusive advisory lock is not granted while overlapping transactions write a row and then take the shared lock

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G25, Q1
- Expected: later shared requests queue behind the exclusive one, as in PostgreSQL, so it is granted within about 0.2 s.
- Got: it still waits after 15 s.
- Cause: src/manager/global_lock_table.cc:153 lets a client that holds any lock bypass every queue, and
src/coordinator/transaction/transaction_locks.cc:140-145 reports the implicit lock of each earlier write as held.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a request keeps the queue order until another request waits for its client (`AcquireLock::obeys_queue_order`). Logged requests without
that field keep their rule. A queued writer whose row another transaction needs gets 40001 after 1 s, as in any wait for such a lock.
`RandomTransactionsEndWithoutATimeout` checks that no cycle goes undetected.

Test: `tests/regressions/global_locks/exclusive_advisory_lock_starves.py`.
