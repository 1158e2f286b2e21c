# After a failover of a group without recent writes, every new base backup needs log that has expired, so nothing can be restored

Found at 3f5e11b6 by the model-run tests of the area `archive` (loss, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: a data member flushes before each checkpoint, so an idle group's index is current. A part is written only if the archive has the log after it, and no earlier part has a higher index,
so expiry never deletes log that a later part needs. The managers repeat the first test for every group before they complete the backup. Each group also repeats it for its last part when it starts to upload, 24 times
per `archive_backup_interval_s`, and when its stored head has moved back. So an archive that is unrestorable already is reported as a gap, and gets a new base backup. Each test lists the log since that backup.

Test: `tests/regressions/archive/expiry_deletes_log_of_later_backups.py`. `BaseBackupTest.FollowsTheLossOfALogObject` and `FollowsTheReplacementOfTheArchiveByAnEarlierCopy` have the other causes of such a gap.
