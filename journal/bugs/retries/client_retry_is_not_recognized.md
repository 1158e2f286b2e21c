# A client's retry is not recognized if its driver prepared the first statement in the first attempt, so it gets 40001 again on the same row

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G18, C1
- Expected: The retry starts with the same statement and parameters, so it reserves the row of its conflict and commits.
- Got: With asyncpg, on an idle coordinator, the retry fails with 40001 on the same row.
- Cause: src/coordinator/session/state/transaction_block.cc:44-48 hashes the raw input instead of the statement and its parameters.
    The first attempt starts with Parse, and the retry with Bind.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a transaction is identified by the text and the parameter values of its first statement. A Parse without a Bind matches any values.

Test: `tests/regressions/retries/client_retry_is_not_recognized.py`.
