# If the managers are lost under load, and the operator then stops a data primary, `--latest` and pg_promote() fail for good

Found at d0d242a9 by a model-run tester of the operator's tools (promise, ordinary fault).

Expected: both succeed without the commits of the last upload interval, as they do if that primary is killed instead. Nothing commits without the managers, so all logs end within one
interval.

Result: `archive list` succeeds before `cluster stop`, and reports a gap after it. pg_promote() gives 55000 after 20 s.

Cause: a primary that has handed over keeps `is_uploading_`. LogUploader::UpdateOverdueVersion() takes it for a standby that uploads for its primary, assumes that the managers still run, and
stores the last commit as overdue in the group's head.

Fix: only a member that has been the uploader as a standby, in a round in which the archive had its `HistoryId`, makes that assumption, and none that stops. Without managers, no new term has such an ID.
While the managers run, the primary reports the overdue commits.

Test: `tests/regressions/archive/stop_after_loss_of_managers_blocks_promotion.py`.
