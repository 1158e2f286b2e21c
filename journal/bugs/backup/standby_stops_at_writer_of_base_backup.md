# A standby never follows its source if a writer was open during the base backup

Found by a model-run test of the operator procedures, with 300 wallet transactions per second.

- Severity: major
- Trigger: ordinary use
- Promise: docs/standby.md, Create it
- Expected: the standby applies the source's later commits, because the writer committed before the standby's creation.
- Got: it stays at the restored state, and logs 55000. pg_promote() fails.
- Cause: StepReader::CheckStep() compares IDs with backup_xmax also in the steps that the restore has applied.

Test: `tests/regressions/backup/standby_stops_at_writer_of_base_backup.py`.
