# SERIALIZABLE misses a partition that is created in a range it has read

Found by a model-run tester, on 3f5e11b6. Two transactions committed a write skew: one had read a range without a partition, and the other created and filled
that partition.

Cause: a scan whose partitions are all pruned reads no key, and only a recorded key made the commit depend on the catalog.

Fix: the commit of a SERIALIZABLE writer depends on the catalog if any of its plans scans a table without locks. Cost: none for a scan that reads a key.

Test: `tests/regressions/serializable/serializable_misses_new_partition.py`.
