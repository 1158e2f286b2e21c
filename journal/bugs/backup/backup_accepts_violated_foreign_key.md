# A backup exits with 0 although its rows violate a foreign key, which its restore leaves NOT VALID

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: an upgrade from a release that left orphans (storage/lost_index_entries_leave_orphans.py)
- Promise: O17, O19
- Expected: the backup names the foreign key and exits with 1, or its restore exits with 0.
- Got: the backup exits with 0. The restore keeps all rows, makes the key NOT VALID, and exits with 1.
- Cause: a backup checks its statements and single rows, but no foreign key.
- Repeats: 4 of 4 runs; control 0 of 1.

Fix: after its files are complete, the backup runs the query of `cluster verify` for each valid foreign key, under its own
snapshot. A query that exceeds a limit on memory or temporary files is repeated in partitions of the keys
(`tests/cluster/test_backup.py`). It costs one join per foreign key. A server of an earlier release supplies no queries.

Test: `tests/regressions/backup/backup_accepts_violated_foreign_key.py`.
