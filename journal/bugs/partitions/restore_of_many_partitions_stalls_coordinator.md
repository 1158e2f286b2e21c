# A backup of a table with 500 partitions and a foreign key exits with 0, but its restore does not finish: it blocks the coordinator and takes gigabytes

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/restore_of_many_partitions_stalls_coordinator.py`.
