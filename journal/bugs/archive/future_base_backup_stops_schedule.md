# After a base backup under a clock that was ahead, no further one is written until that time, and no alert fires

Found at 3f5e11b6 by a model-run tester of the operator's tools (promise, rare fault).

Result: none for as long as the clock was ahead, here a year, so no log expires either. snapshard_archive_base_backup_age_seconds is negative. A jump above archive_backup_interval_s starts that base backup by itself.

Cause: BaseBackupWriter::PlanBackup() (src/archive/base_backup_writer.cc) tests `now - manifest->time >= backup_interval`, which is false for a manifest from the future. The gauge has the same difference.

Fix: a last base backup whose time is over one `archive_backup_interval_s` in the future counts as old.

Test: `tests/regressions/archive/future_base_backup_stops_schedule.py`.
