# A backup that exited with 0 cannot be restored if a partitioned table has a check that depends on the time

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: an inherited constraint, index or generated column is dropped from the parent, and a definition that cannot be dropped is skipped. Cost: the check becomes NOT VALID in all partitions, and a recreated index has default names in them.

Test: `tests/regressions/backup/restore_stops_at_check_of_partition.py`.
