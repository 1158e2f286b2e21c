# Rows that a transaction writes through a parent never reach the feed if it then detaches their partition and rewrites it or drops its key

Found at 3f5e11b6 by the model-run tests of the area `feed` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the transaction's catalog remembers for each table that it was written while published, also through a former parent, and what DDL has followed. A statement that leaves such a table published and undecodable gives 0A000. A write through the parent counts for each partition. The decoder fails at such a commit of an earlier release, instead of skipping the change.

Test: `tests/regressions/change_feed/detached_partition_loses_changes.py`.
