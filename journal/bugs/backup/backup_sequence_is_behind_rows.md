# A setval() just after a backup's snapshot leaves the restored sequence behind the restored rows

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: O18 ("its sequences are ahead of its rows")
- Expected: the backup fails, or nextval() in the restored cluster is above every restored ID.
- Got: both commands exit with 0, and the next INSERT fails with 23505. pg_dump has the same race.
- Cause: src/sql/dump/schema_dump.cc:209 reads the current counters, after the snapshot, and setval()
moves a counter back without a change of the catalog.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the manager records the version of the last `setval()` that moved a sequence back, and the furthest position before it. A backup whose snapshot
is older saves that position. A first fix searched the integer columns whose default is `nextval()`, and missed every other use of a sequence.
`pg_dump` keeps the race, as in PostgreSQL.

Test: `tests/regressions/backup/backup_sequence_is_behind_rows.py`.
