# pg_terminate_backend() of a client that has stopped reading a wide row aborts the coordinator process

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: operator action
- Promise: C8, C10
- Expected: only the terminated session ends.
- Got: the coordinator aborts, and all its sessions end.
- Cause: src/coordinator/session/state/session_state.cc:105 clears the output but not ClientConnection::flushed_size_, so
  Flush() (client_connection.cc:70) calls substr() beyond the end. HandleClientTimeout() takes the same path.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `ClientConnection::DiscardOutput()` keeps output of which a part has been written.

Test: `tests/regressions/sessions/terminating_stalled_reader_crashes_coordinator.py`.
