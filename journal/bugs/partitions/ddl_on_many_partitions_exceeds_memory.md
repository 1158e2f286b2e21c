# GRANT, REINDEX, DROP and DDL on a type take memory that is quadratic in the number of partitions

Seen at 3f5e11b6 in the model-run tests of the area `stress` (hang, plain use), as 3.1 GB for a `REINDEX` of 1,000 partitions.

Cause: each change of a partition stored its parent, with the copies of all partitions, and the editor retains each replaced definition.

Fix: `UpdatePartitionCopies()` stores a parent once, and `DROP` detaches its partitions together.

Test: `tests/regressions/partitions/ddl_on_many_partitions_exceeds_memory.py`.
