# While a job truncates a staging table in a loop, backups fail with 40001

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: O17
- Expected: all 5 backups succeed.
- Got: they exit with 1, because the schema has changed since the export of the snapshot.
- Cause: src/backup/backup.cc:95 tries 10 times without a delay, and each attempt imports the snapshot
into one connection after another, so any DDL in that time fails it.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: after ten attempts each further one has half as many jobs, and a single job imports no snapshot. Such a backup is slower.

Test: `tests/regressions/backup/backup_fails_beside_truncate_job.py`.
