# A migration that has run any query, and then changes a partitioned table before it copies the rows, loses a committed row or value

Found at 3f5e11b6 by the model-run tests of the area `design` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/read_after_partition_ddl_loses_row.py`.
