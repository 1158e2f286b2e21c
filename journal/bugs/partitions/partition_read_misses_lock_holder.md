# A whole transaction that reads a partition which is written through its parent, or the reverse, sees half of a commit

Found at 3f5e11b6 by the model-run tests of the area `commit` (loss, plain use). The test's docstring has the promise and the symptom.

Cause: a read or a write recorded only the ID of the table that its statement names, so a parent and its partition never conflicted.

Fix: a stable read lists all of `ListRelatedTableIds()`. Cost: a fragment with over 64 such IDs is no stable read, so its whole transaction is repeated after a wait for a lock.

Test: `tests/regressions/partitions/partition_read_misses_lock_holder.py`.
