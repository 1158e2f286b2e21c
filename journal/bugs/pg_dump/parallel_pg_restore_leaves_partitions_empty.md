# pg_restore --jobs into Snapshard fails with 40001 if the dump has a partitioned table, and leaves partitions without their rows

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/pg_dump/parallel_pg_restore_leaves_partitions_empty.py`.
