# A lock timeout that a function handles in a retry limits the transaction's later lock waits to 0.5 s

Found by a model-run tester of the retries, by reading 41110968. The test's docstring has the promise, the symptom and the cause.
Before that commit, the same transaction failed earlier, through [another bug](lock_timeout_of_retry_bypasses_handler.md).

Fix: none yet.

Test: `tests/regressions/retries/retry_shortens_later_lock_timeouts.py`.
