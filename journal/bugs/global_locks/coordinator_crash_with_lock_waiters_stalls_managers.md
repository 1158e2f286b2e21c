# The crash of a coordinator with 2,000 waiters for a shared advisory lock stops every transaction of the cluster for over 45 s

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5, G5, G27, B6
- Expected: an INSERT through the other coordinator, which needs no lock, succeeds within 10 s of the crash.
- Got: no response within 10 s. In a longer run, three INSERTs in a row failed with 57P03, until the run ended after 46 s.
- Cause: RemoveSession() (src/manager/global_lock_table.cc:91-96) releases the requests one by one. Each Release() calls AdvanceQueues(),
also for a request that held nothing, and MustWait() (:157) scans all earlier compatible waiters for each waiter: waiters^3 / 6 steps,
with a single key, in one log step that all three managers apply. Without any crash, the waiters' lock_timeout stopped the cluster for over 30 s too.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: holders and queues are indexed by key and mode. `MustWait()` looks only at the first conflicting request, and a release only at the
waiters that it can have blocked.

Test: `tests/regressions/global_locks/coordinator_crash_with_lock_waiters_stalls_managers.py`.
