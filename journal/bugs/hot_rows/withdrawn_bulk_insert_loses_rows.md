# A pipelined bulk INSERT of an interactive transaction commits without its spilled rows if a deadlock probe withdraws it

Found by a model-run tester of the fixes for lock order, by reading and then on real processes. It is a regression of "Keep the lock order of pipelines, scans and large transactions".
The test's docstring has the promise, the symptom and the cause. No cycle is needed: any older transaction that waits for the pipeline's transaction sends the probe.

`RandomFeedTest` showed it in about 2% of its seeds. `RandomSqlTest.KeepsThePromises` also lost the single-row `INSERT` at the end of a pipeline, without a spill. That cause was not found.

Fix: the withdrawal is removed, so no request is sent again under a command ID that has been rolled back. Spills and the change feed rely on that. No release had it.

Cost: [an interactive pipeline deadlocks](parallel_locks_deadlock_in_one_order.md) again with a transaction that locks in the same order.

Test: `tests/regressions/hot_rows/withdrawn_bulk_insert_loses_rows.py`.
