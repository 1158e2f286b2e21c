# A client that disconnects while its pipeline of over 1 MiB waits for a row keeps its transaction and its row locks

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: C9
- Expected: The disconnect aborts the transaction at once, and another session can update account 1.
- Got: The update of account 1 fails with 55P03 after 15 s. The locks stay for as long as the disconnected session's statement waits.
- Cause: src/coordinator/session/state/client_connection.cc:103-104 pauses the input at 1 MiB, and a paused stream (src/net/tcp_stream.cc)
    does not report the peer's FIN.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a paused stream watches for EPOLLRDHUP, and the session ends on it. If the client's kernel still has unsent input, its FIN waits behind that, and
only a reset or TCP keepalive ends the session.

Test: `tests/regressions/sessions/disconnect_behind_unread_input_keeps_locks.py`.
