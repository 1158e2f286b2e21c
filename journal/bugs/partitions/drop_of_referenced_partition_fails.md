# DROP TABLE of a partition gives 23503 for a foreign key that the same statement would drop, also with CASCADE

Found by the model-run random DDL test, `tests/sql/test_random_ddl.py` (promise, rare use). 3f5e11b6 has it too.
PostgreSQL dropped the partition and the key, and Snapshard refused. No row is lost or orphaned.

Cause: `DetachPartitions()` validates each key that references the parent. It considers neither `CASCADE` nor whether the statement drops the referencing table.

Fix: `RemoveTable()` first drops the keys that reference the parent, if the statement has `CASCADE` or drops their table.
Cost: as in PostgreSQL, `CASCADE` now drops such a key even if no row references the partition.

Test: `tests/regressions/partitions/drop_of_referenced_partition_fails.py`.
