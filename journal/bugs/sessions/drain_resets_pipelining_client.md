# A client that sends its next query during a drain loses the result of a committed statement

Found by the model-run tests of the area `review`. Line numbers are those of the tested commit.

- Severity: minor (also in 45c4b11)
- Trigger: SIGTERM to a coordinator, and a pipelining client that has not read a large result yet
- Promise: docs/operations.md: a draining coordinator ends each session with 57P01.
- Expected: The complete result, its command tag and 57P01.
- Got: A connection reset within the result, although the statement has committed.
- Cause: Session::EndAfterOutput() waits only for the stream's queue. The kernel answers input on the
    closed socket with a reset, and discards its send buffer.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a draining session also waits until the client's host has acknowledged its output (`SIOCOUTQ`). A client that does not read
delays the stop until `drain_timeout_ms`, as it already did for a larger result.

Test: `tests/regressions/sessions/drain_resets_pipelining_client.py`.
