# A parallel report that joins a replicated table of 49,000 rows six times fails with 53200 under the smallest default query_memory_mb, although the serial plan succeeds

Found at 3f5e11b6 by the model-run tests of the area `reports` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/queries/parallel_tasks_exceed_query_memory.py`.
