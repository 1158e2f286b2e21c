# pg_restore --jobs of a pg_dump fires the tables' triggers on the restored rows, which changes them, and exits with 0

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/pg_dump/parallel_pg_restore_fires_triggers.py`.
