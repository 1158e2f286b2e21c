# When a paused manager primary resumes while a standby is still paused, healthy coordinators lose their sessions and locks. Needs root

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: rare fault
- Promise: G25, G7, O16 (docs/guarantees.md: with two members down "the group waits ... Nothing is lost")
- Expected: the coordinator ran and sent requests all the time, so its idle clients keep their advisory locks.
- Got: 2 s after it has resumed, the primary expires the sessions, and the lock holders are disconnected with 08006. Round trips take 60 ms
here, which widens the time window; it also happened with 28 ms. Such pauses also made a healthy data primary hand over, twice.
- Cause: after 12 timeouts a proxy waits 2 s for each member that does not answer (src/rpc/primary_link.cc:55-57), and the manager expires
a session after 2 s without a request (src/manager/failure_detector.cc:10). A proxy that has just moved on to the paused standby is too late.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: for 3 s after a pause of its own, a primary gives sessions the time to search for it, and a proxy waits at most 1.5 s for one member. The script
depends on timing, and passed once without the fix; `FailureDetectorTest.ProxiesGetTimeToReturnAfterAPauseOfThePrimary` forces both outcomes.

Test: `tests/regressions/manager/manager_pause_expires_healthy_sessions.py`.
