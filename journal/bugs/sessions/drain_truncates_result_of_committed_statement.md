# A coordinator that drains after SIGTERM drops the end of a large result: the statement commits, but a slow client gets neither its last rows nor its completion

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: C5, O11
- Expected: A client that reads its whole result within drain_timeout_ms gets all rows and the completion, and then 57P01.
- Got: For a few of 48 clients, the connection closes some rows before the end of a statement that has committed.
- Cause: src/coordinator/session/protocol/session.cc:46-50 and 70-72 end the session although its stream still queues output.
    src/net/tcp_stream.cc:60-67 then sends what the socket accepts at once, and discards the rest.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a drained session ends only once its stream has passed all output to the socket. `drain_timeout_ms` still bounds the wait.

Test: `tests/regressions/sessions/drain_truncates_result_of_committed_statement.py`.
