# After one CREATE INDEX on a table with 365 partitions, every coordinator blocks its first event loop again and again, also after a restart of the cluster

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, plain use). The test's docstring has the promise and the symptom.

Cause: each change of a partition encoded and decoded its parent, with the copies of all partitions, and `FinishBuild()` ran outside a computation.

Fix: `UpdatePartitionCopies()` stores a parent once for all of its changed partitions, `DROP` detaches its partitions together, and `FinishBuild()` is preemptible.

Test: `tests/regressions/partitions/abandoned_build_exhausts_all_coordinators.py`.
