# An autocommit write whose client timed out on a paused coordinator is absent for 35 s, and commits when the coordinator resumes

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: P5
- Expected: The unknown outcome settles within 30 s: a payment that is absent 35 s after the timeout stays absent.
- Got: The 10 payments whose clients left their sockets open commit 37 s after they were sent. The 10 whose clients closed them do not.
    docs/guarantees.md lists this as an exception; the brief has none.
- Cause: src/coordinator/session/protocol/session.cc:67-90 runs input of any age. The expiry of the coordinator's manager session closes
    only the connections that hold advisory locks, so a request that waited in a socket runs under the next manager session.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a coordinator that resumes after a pause of over 25 s ends all its sessions with 57P01 before their requests can commit. The
cost: idle connections and reports end too.

Test: `tests/regressions/sessions/abandoned_autocommit_runs_after_pause.py`.
