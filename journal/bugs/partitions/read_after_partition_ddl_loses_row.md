# A migration that has run any query, and then changes a partitioned table before it copies the rows, loses a committed row or value

Found at 3f5e11b6 by the model-run tests of the area `design` (loss, rare use). The test's docstring has the promise and the symptom.

Cause: a read or a write recorded only the ID of the table that its statement names, so a parent and its partition never conflicted.

Fix: the `Catalog` records the committed parent of each partition, and each attachment, and `BuildCommitRequest()` consumes every ID under which the rows of a read table are written. Cost: a transaction that reads a partition and changes it or its busy parent gets 40001, unless it locks the table first.

Test: `tests/regressions/partitions/read_after_partition_ddl_loses_row.py`.
