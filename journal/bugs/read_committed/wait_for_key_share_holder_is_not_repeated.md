# At READ COMMITTED, a trigger or the next statement misses the rows of a FOR KEY SHARE holder or referencing writer for which it has waited

Found at 3f5e11b6 by the model-run tests of the area `isolation` (wrong, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: any wait for a row lock repeats a run that has read without a lock, at most 8 times, and retries such a whole transaction. Also, each query of a volatile function takes its own snapshot, while the run of the calling statement is suspended (`TransactionBlock::RunSuspension`). Cost: a wait for a holder that rolls back repeats the statement too.

The first form of that rule also counted the pause of a trial in an attempt that had inherited its rows, so a whole transaction was retried for 20 s. `row_locks/read_committed_deadlocks_end_slowly.py` showed it.

Test: `tests/regressions/read_committed/wait_for_key_share_holder_is_not_repeated.py`.
