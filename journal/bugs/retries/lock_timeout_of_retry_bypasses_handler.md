# An automatic retry reports a function's lock timeout outside that function's handler

Found by a model-run tester of the core, once in 7,900 random transactions, and then forced. It had been a suspected bug. The test's docstring has the promise, the symptom and the cause.
In the random case, the wait was for the row of an earlier statement, which had no `lock_timeout`.

Fix: none yet.

Test: `tests/regressions/retries/lock_timeout_of_retry_bypasses_handler.py`.
