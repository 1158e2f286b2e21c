# A retry keeps a session-level advisory lock but loses the earlier transaction-level one, and a waiter gets 40P01

Found by a model-run tester of the retries, by reading ddfdfac7, which introduced it. The test's docstring has the promise, the symptom and the cause.
It showed in 10 of 10 rounds, and also at SERIALIZABLE. Before that commit, the first transaction got 40001 and the waiter no error.

Fix: `Retry()` waits for the manager's answer to every new reservation before it aborts the attempt, whichever function has requested it.

Cost: one round trip to the manager in such a retry.

Test: `tests/regressions/global_locks/retry_with_session_lock_inverts_lock_order.py`.
