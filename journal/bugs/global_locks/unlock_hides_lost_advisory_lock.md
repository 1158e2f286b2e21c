# pg_advisory_unlock() returns true for a lock that another session took during a pause of the coordinator, and the holder gets no error

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: ordinary fault
- Promise: G1, G27 (docs/locks.md: "the connections that held session-level locks are closed with 08006")
- Expected: 08006, 40001 or false, so that the client learns that its critical section overlapped another one.
- Got: the unlock returns true, COMMIT succeeds, and the connection stays open.
- Cause: Request::Release() removes the request, with its on_loss callback, before the manager has answered. The expiry then counts the
release as applied (src/coordinator/transaction/global_lock_client.cc:18-26, 72). Inside a transaction block, no earlier step of the call needs the manager.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a request keeps its `on_loss` until the manager has applied the release, so the connection ends with 08006. An unlock that only lowers
a count confirms the session.

Test: `tests/regressions/global_locks/unlock_hides_lost_advisory_lock.py`.
