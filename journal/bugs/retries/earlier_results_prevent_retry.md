# A whole transaction with 2 KB of results gets 40001, because an earlier transaction of its query string produced 63 KiB

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G16, G17
- Expected: the second transaction waits for the row and commits.
- Got: 40001.
- Cause: src/coordinator/session/state/client_connection.h:53: IsOutputFull() counts the output before the checkpoint too,
  and nothing flushes it at the end of a transaction. So in a long batch, one transaction per 64 KiB is not retried.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: only the output since the transaction's checkpoint counts toward its 64 KiB, so a session buffers up to twice that.

Test: `tests/regressions/retries/earlier_results_prevent_retry.py`.
