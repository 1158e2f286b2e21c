# A try-lock fails, and SKIP LOCKED skips a row, after an error has aborted the holder while its coordinator's links are delayed

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: none yet. Without the timeouts, an error or a `ROLLBACK` would wait for as long as the outage lasts.

Test: `tests/regressions/global_locks/locks_outlast_failed_transaction.py`.
