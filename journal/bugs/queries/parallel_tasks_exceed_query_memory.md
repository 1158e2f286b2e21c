# A parallel report that joins a replicated table of 49,000 rows six times fails with 53200 under the smallest default query_memory_mb, although the serial plan succeeds

Found at 3f5e11b6 by the model-run tests of the area `reports` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: `StageTasks` runs a task again after 53200, skips its delivered blocks as after a failover, and halves the stage's tasks per group. Only a task that ran alone fails the statement.
A limit from estimates was rejected, because the planner knows neither the widths of rows nor the free memory of a node. The serial plan cannot take over after the first row.

Cost: the work of the failed tasks. A statement that does lack memory fails after up to four runs of a task. `TaskWithoutMemoryIsRetriedUntilItRunsAlone` in `parallel_test.cc` injects the error.

Test: `tests/regressions/queries/parallel_tasks_exceed_query_memory.py`.
