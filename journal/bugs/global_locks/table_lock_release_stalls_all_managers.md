# One COMMIT of a LOCK TABLE over 1,000 tables, with 100 waiters, stops every transaction of the cluster for more than 10 s

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: P5, L14, B6
- Expected: an INSERT into an unrelated table finishes within 10 s.
- Got: it fails with 57P03 after 15 s. In one longer run no INSERT succeeded within 90 s; with 300 tables the outage lasted 20 s.
- Cause: AdvanceQueues() (src/manager/global_lock_table.cc:136-149) calls MustWait() for each waiter once per released key, and each
call scans the queue of each of the waiter's keys: keys^2 * waiters^2 steps, in the state machine that all three managers apply.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: holders and queues are indexed by key and mode, and a release tests each waiter that it can have blocked once.

Test: `tests/regressions/global_locks/table_lock_release_stalls_all_managers.py`.
