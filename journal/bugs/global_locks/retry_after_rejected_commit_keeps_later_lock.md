# The retry of a rejected commit waits for a row while it reserves a later session-level advisory lock

Found by a model-run tester of the retries, by reading ddfdfac7, which introduced it. The test's docstring has the promise, the symptom and the cause.
It also shows if the waiter is at REPEATABLE READ. Before that commit, the first transaction got 40001 and the waiter no error.

Fix: an attempt that has already ended releases its new session-level locks as unused, since it has lost its rows and its transaction-level locks too.

Cost: the retry of a failed commit queues for those locks again.

Test: `tests/regressions/global_locks/retry_after_rejected_commit_keeps_later_lock.py`.
