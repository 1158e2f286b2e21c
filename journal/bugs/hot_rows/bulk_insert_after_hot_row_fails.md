# A bulk INSERT fails with 53200 if its transaction has first updated a busy row, because its rows are then never spilled

Found at 3f5e11b6 by the model-run tests of the area `commit` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: only an undecided predecessor prevents a spill. A statement that has reached the spill threshold waits for the decisions of its predecessors on that group,
subject to `lock_timeout`, so a stalled predecessor does not fill its memory either. A predecessor waits for no lock, so that wait closes no cycle.

Cost: one such wait, which the commit would have had anyway.

Test: `tests/regressions/hot_rows/bulk_insert_after_hot_row_fails.py`.
