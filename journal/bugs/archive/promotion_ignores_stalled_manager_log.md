# `pg_promote()` and `--latest` silently omit all commits since only the managers lost the archive

Found at 78f3819f by a model-run tester of the operator's tools (loss, ordinary fault). 3f5e11b6 has no such check for any group.

Result: the managers' hosts lost their mount of the archive, while the data group kept uploading. After 10 s and 10 commits, `archive list` and `archive check` exited with 0,
and `pg_promote()` succeeded without those commits. The same fault on the data group's hosts fails all three, as documented.

Cause: `CheckIsArchiveEnd()` runs only if a step of the managers lacks a group's entries. Nothing compares the end of the managers' log with the later objects of the data groups.

Fix: every data group logs the version of the cluster's last commit. Its uploader puts into its head the version that it has known for 5 s and one upload interval, on its steady clock.
`--latest`, `archive list`, `archive check` and a standby fail if their last step precedes that version (invariant 12 of src/archive/README.md). The field existed, and was 0 in a data group's head,
so this also works at cluster version 4, where earlier builds ignore it. The first form of the fix reported nothing after a failover of the managers, at which the groups stop uploading
(`BaseBackupTest.LatestPointIsRefusedIfTheManagersStopUploadingAtAFailover`).

Rejected: any later commit in a group's log, because the loss of a site usually leaves one. Wall times of the data nodes, because a skewed clock would then refuse a promotion.
A report by each process that has once found its `HistoryId` in the archive, because one on old copies finds its old ID before its first election (`ArchiveTest.OldCopiesCauseNoGapBeyondTheirBacklog` failed).

Cost: under load, each group reads the managers' head about every 5 s. A standby reads each group's head twice a second. A restart of all nodes needed [another fix](restart_hides_stalled_manager_log.md).

Test: `tests/regressions/archive/promotion_ignores_stalled_manager_log.py`, and `StandbyTest.IsNotPromotedIfTheManagersEndLongBeforeTheGroups`.

Of seeds 100 to 230 of `RandomStandbyTest`, seed 133 aborted in the test's setup. It created its standby while faults had stopped the uploads of data-0 for over 5 s, which the earlier rule for data groups refuses.
The test now creates it at the next upload after which the archive has no gap.
