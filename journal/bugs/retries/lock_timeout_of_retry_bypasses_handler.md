# An automatic retry reports a function's lock timeout outside that function's handler

Found by a model-run tester of the core, once in 7,900 random transactions, and then forced. It had been a suspected bug. The test's docstring has the promise, the symptom and the cause.
In the random case, the wait was for the row of an earlier statement, which had no `lock_timeout`.

Fix: after the timeout of a row's reservation, the next attempt starts without it. Its statement waits for the row itself, for at most 0.5 s if it has a `lock_timeout`, as after the wait for an advisory lock's row waiters.
[Only the request that has conflicted](retry_shortens_later_lock_timeouts.md) has that limit.

Cost: such a 55P03 arrives up to 0.5 s later. The timeout of the wait for a table lock that has aborted the attempt still fails the first statement.

Test: `tests/regressions/retries/lock_timeout_of_retry_bypasses_handler.py`.
