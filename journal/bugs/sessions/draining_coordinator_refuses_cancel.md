# A coordinator that drains after SIGTERM accepts no cancel request, so the statement that its client canceled commits

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: C8, C5
- Expected: The cancel request ends the running statement with 57014. A login gets 57P03.
- Got: The cancel request's connection is refused, as a login's is, and the UPDATE commits.
- Cause: src/cli/coordinator_role.cc:102 closes the listener when the drain starts, while the sessions run on for up to drain_timeout_ms.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the listener stays open until the drain ends, as in PostgreSQL's smart shutdown, and logins get 57P03. Only admitted sessions
delay the end. The cost: a client that tries the next host only after a refused connection now sees that error during the drain.

Test: `tests/regressions/sessions/draining_coordinator_refuses_cancel.py`.
