# At READ COMMITTED, a statement that calls setval() fires the old definition of a trigger that the awaited holder of its row has replaced

Suspected in a model-run review, and reproduced on 78f3819f. The test's docstring has the promise, the symptom and the cause.

Fix: such a run confirms the routines, views and domains that it has used, and gives 40001 if one has changed. Other DDL does not fail it. Cost: one round trip to the manager if it has met a newer row version.

The same review suspected that a running statement or an open cursor keeps its policies. It does, together with its snapshot: in a model-run test, a cursor returned no row that was written with or after a new policy,
and the next statement obeyed that policy. A locking statement excludes such DDL. In PostgreSQL the DDL waits for both, with the same rows.

Test: `tests/regressions/read_committed/unrepeatable_run_fires_replaced_trigger.py`.
