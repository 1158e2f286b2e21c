# A whole transaction that takes free session-level advisory locks and then has a conflict on a row gets 40001 without a retry

Found by the model-run tests of the area `contention`. It is the second form of [another bug](session_lock_prevents_automatic_retry.md), whose file has the cause and the fix.

Test: `tests/regressions/retries/session_lock_prevents_retry_of_row_conflict.py`, which also checks the lock counts after the retry.
