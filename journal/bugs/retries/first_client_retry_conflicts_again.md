# On a busy coordinator, a client's first retry on the same connection gets 40001 again on the same row

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G18
- Expected: The retry reserves the row of its conflict before it takes its snapshot, so a younger writer waits and the retry commits.
- Got: The younger writer commits at once, and the retry fails with 40001 on the same row.
- Cause: src/coordinator/session/state/transaction_block.cc:50-56 and 119-133. needs_reservations is set only by the second conflict, so
    a first retry that starts with a prepared write begins provisionally, without its age and its reservations.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a client's retry never begins provisionally. A first retry again takes three sequential round trips instead of one.

Test: `tests/regressions/retries/first_client_retry_conflicts_again.py`.
