# A backup that exited with 0 cannot be restored if a partitioned table has a check that depends on the time

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/backup/restore_stops_at_check_of_partition.py`.
