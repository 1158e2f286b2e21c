# Clients that run any query before an advisory lock or LOCK TABLE fail each other forever: almost none commits

Found by the model-run tests of the area `protocol`. Line numbers are those of the tested commit.

- Severity: hang (livelock)
- Trigger: plain use. Each client runs BEGIN; SELECT of its account; lock; check; write; COMMIT, and repeats it after 40001.
- Promise: G25, G28; docs/guarantees.md, What a client must do (roll back, and run all of it again)
- Expected: G28 allows 40001 for a read that would miss a holder's commit. So each commit fails each other client at most once,
and some client always commits, as with a row lock in the same position (the control).
- Got: with 8 clients, a few commits at the start and then only 40001, hundreds per second, although no holder writes anything.
- Cause: GlobalLockTable::Release() (src/manager/global_lock_table.cc) records a release in ReleaseHistory also for a transaction
that has aborted. The next waiter's snapshot precedes that release, so CheckAccessesAreCurrent() (transaction_locks.cc) fails its
first read, and its abort fails the next waiter. Each retry takes its snapshot before it queues, so the queue never empties.
docs/locks.md describes the single 40001, but not that failed attempts sustain it.
- Repeats: 3 of 3 runs; control 0 of 2; 45c4b11 1 of 1.

Fix: before such a failure reaches its client, the coordinator marks the transaction's locks as unused, and the manager records no release for them. A commit after `ROLLBACK TO` removes the mark.
The cost is one round trip to the manager per failure. Ignoring every aborted holder was rejected: a client can commit on one connection under a lock of another, and release that by `ROLLBACK`.

Test: `tests/regressions/retries/failed_lock_holders_livelock.py`.
