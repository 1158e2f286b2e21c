# At READ COMMITTED, a queue worker keeps the advisory lock of a job that only an undone run of its statement has selected

Suspected in a model-run review of 3f5e11b6, and reproduced on d0d242a9. The test's docstring has the promise, the symptom and the cause.

Fix: a repetition marks the statement's advisory locks as undone, and a request of the next run reuses such a lock. The statement releases the others before it returns.
They stay during the next run, because a run that has missed a previous holder needs its lock in order to succeed.

Cost: a round trip to the manager for a statement that releases such a lock.

Test: `tests/regressions/read_committed/repeated_run_keeps_advisory_lock.py`.
