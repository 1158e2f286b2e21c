# If a transaction moves a row from the default partition to a new one and then detaches that, the stream has the insertion before the deletion of the same key

Found by a model-run tester of 98afe6e8, in a comparison with PostgreSQL 15. Release 3f5e11b6 omits the insertion, which is wrong too.

Symptom: under `publish_via_partition_root`, `DELETE` from the default partition, `CREATE TABLE ... PARTITION OF`, `INSERT` of the same key, and `DETACH PARTITION` or `TRUNCATE` of the new partition
send the insertion first. Its key is a duplicate for a consumer that has the old row. PostgreSQL sends the deletion first.

Cause: `AssignRounds()` sends the changes of a table that has left before those of all remaining tables. But a remaining default partition can have had the same key earlier.

Fix: the deletions of rows that consumers have from before the commit are sent in the first round. From reading, a transient row of the default partition can still follow the insertion of its key.

Test: `tests/regressions/change_feed/insertion_precedes_default_partition_deletion.py`.
