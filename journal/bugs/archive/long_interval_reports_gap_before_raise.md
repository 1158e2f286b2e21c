# Before `raise-version`, an intact archive with an `archive_interval_ms` above 5 s is reported to have a gap, so `--latest` fails

Found at 5cf56dbb by a model-run tester of the operator's tools (promise, rare use).

Result: "the archive has a gap" and exit status 1, whenever the managers' last upload is over 5.5 s after a group's. Restarts cause such offsets. From reading: `archive check`, a restore and a standby share that test, also for an archive of the previous release.

Cause: LogHead::upload_interval_ms exists only from cluster version 5 on. Without it, ReadUploadInterval() (src/archive/archive_end.cc) assumes the default of 500 ms, although the setting can be up to 60,000.

Fix: if the head has no interval, a reader takes the longer duration of the managers' last two objects, up to 60 s. That underestimates it only if one interval has more than 8 MiB of their log.

Test: `tests/regressions/archive/long_interval_reports_gap_before_raise.py`.
