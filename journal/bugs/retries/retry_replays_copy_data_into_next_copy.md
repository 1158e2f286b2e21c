# A server-side retry feeds the data of an already committed COPY to the next COPY of the same query, and discards that one's own data

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: G19, G16, C12
- Expected: debits has (1, 10) and credits has (2, 20); or the second transaction fails with 40001, as in PostgreSQL.
- Got: Every statement succeeds, and credits has (1, 10). The client sends its COPY data without waiting for CopyInResponse.
- Cause: src/coordinator/session/protocol/session.cc:170 sets the checkpoint of a later transaction at the start of the Query message,
    before the CopyData that an earlier statement consumed. The rewind skips that statement, but not its input.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the checkpoint records the input position at the transaction's first statement, and a retry skips to it.

Test: `tests/regressions/retries/retry_replays_copy_data_into_next_copy.py`.
