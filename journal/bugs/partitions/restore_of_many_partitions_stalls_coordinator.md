# A backup of a table with 500 partitions and a foreign key exits with 0, but its restore does not finish: it blocks the coordinator and takes gigabytes

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (hang, plain use). The test's docstring has the promise and the symptom.

Cause: each change of a partition encoded and decoded its parent, with the copies of all partitions, and `FinishBuild()` ran outside a computation.

Fix: `UpdatePartitionCopies()` stores a parent once for all of its changed partitions, `DROP` detaches its partitions together, and `FinishBuild()` is preemptible. Each `CREATE TABLE ... PARTITION OF` or `ATTACH PARTITION` still stores the whole parent.

Test: `tests/regressions/partitions/restore_of_many_partitions_stalls_coordinator.py`.
