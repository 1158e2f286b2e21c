# A transaction that copies a partition and then drops or truncates it loses a row that was committed through the parent

Found at 3f5e11b6 by the model-run tests of the area `commit` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/archived_partition_loses_committed_row.py`.
