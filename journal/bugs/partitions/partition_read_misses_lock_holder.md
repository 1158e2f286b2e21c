# A whole transaction that reads a partition which is written through its parent, or the reverse, sees half of a commit

Found at 3f5e11b6 by the model-run tests of the area `commit` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/partition_read_misses_lock_holder.py`.
