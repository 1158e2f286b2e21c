# pg_restore --jobs into Snapshard fails with 40001 if the dump has a partitioned table, and leaves partitions without their rows

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: TRUNCATE of an empty partition that has only inherited indexes changes no definition, as for other tables. Cost: it holds the parent's lock, so the partitions of one table load one at a time.

Test: `tests/regressions/pg_dump/parallel_pg_restore_leaves_partitions_empty.py`.
