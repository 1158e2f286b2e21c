# While a job runs `TRUNCATE staging RESTART IDENTITY` ten times a second, every backup of a schema with 1,000 serial columns fails

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: O17 (a backup is one snapshot and takes no locks), D1
- Expected: the backup succeeds, as it does beside the same TRUNCATE without RESTART IDENTITY.
- Got: "could not serialize access due to a concurrent change to the sequence" for 5 of 5 backups. DROP TABLE of a table with a serial column
has the same effect. With 100 serial columns, 3 of 10 backups failed.
- Cause: src/sql/dump/schema_dump.cc:207 reads each sequence with its own round trip through the manager's log, and the read gives 40001 if the
sequence was altered or dropped after the snapshot. src/backup/backup.cc:95 repeats only the import of the snapshot, and not ReadSchema (line 102).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: all counters are read concurrently, before the schema is formatted, and only the removal of a counter fails the read. The
backup then takes a new snapshot.

Test: `tests/regressions/backup/backup_fails_beside_sequence_ddl.py`.
