# A lock timeout that a function handles in a retry limits the transaction's later lock waits to 0.5 s

Found by a model-run tester of the retries, by reading 41110968. The test's docstring has the promise, the symptom and the cause.
Before that commit, the same transaction failed earlier, through [another bug](lock_timeout_of_retry_bypasses_handler.md).

Fix: the limit of 0.5 s applies once, to the request with the group, the code and the arguments of the one that has conflicted. No limit at all would double that request's wait.

Cost: a hash of the request in each conflict. If the retry sends a different request for the row, or the conflict was not reported by a request's response, the statement waits for a second
whole `lock_timeout`. A request for several rows has the limit for each of them.

Test: `tests/regressions/retries/retry_shortens_later_lock_timeouts.py`.
