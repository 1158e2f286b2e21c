# pg_restore --jobs of a pg_dump fires the tables' triggers on the restored rows, which changes them, and exits with 0

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: pg_depend has rows for triggers, policies, event triggers and the members of publications. A trigger or a foreign key of a partitioned table also depends on its partitions, whose rows pg_restore then loads first. No cost.

Test: `tests/regressions/pg_dump/parallel_pg_restore_fires_triggers.py`.
