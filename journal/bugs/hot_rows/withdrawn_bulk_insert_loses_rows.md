# A pipelined bulk INSERT of an interactive transaction commits without its spilled rows if a deadlock probe withdraws it

Found by a model-run tester of the fixes for lock order, by reading and then on real processes. It is a regression of "Keep the lock order of pipelines, scans and large transactions".
The test's docstring has the promise, the symptom and the cause. No cycle is needed: any older transaction that waits for the pipeline's transaction sends the probe.

Fix: none yet.

Test: `tests/regressions/hot_rows/withdrawn_bulk_insert_loses_rows.py`.
