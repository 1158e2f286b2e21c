# A coordinator that drains after SIGTERM ends a running autocommit write with FATAL 57P01 when it retries it, so its outcome is unknown to the client

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: C5, O11, G16
- Expected: The statement, which began before SIGTERM, is retried and answered within drain_timeout_ms; 57P01 comes only afterwards.
- Got: FATAL 57P01 in place of the statement's result, 1 s into a drain of 10 s.
- Cause: src/coordinator/session/protocol/session.cc:70-72. The rewind for a retry leaves the block in kIdle with empty output,
    which the message loop takes for a session outside a transaction. It does not test is_rewound_.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a rewound session does not count as idle.

Test: `tests/regressions/retries/draining_coordinator_ends_retried_transaction.py`.
