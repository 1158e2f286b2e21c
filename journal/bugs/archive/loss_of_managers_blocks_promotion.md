# If the managers are lost 6 s before the data groups, `--latest` and `pg_promote()` fail for good

Found by a model-run tester of the fixes of resizes and the archive (promise, ordinary fault). It is a regression of b9260836: 78f3819f succeeds, and 3f5e11b6 has no such check either.

Result: all three managers were killed under load, with default settings, and the data groups ran for 9 s more. The archive lacked 44 commits, of less than one upload interval.
`archive restore --latest` and `archive check` reported a gap, and `pg_promote()` gave 55000 after 20 s. The documents announce that only for a log that ends over 5 s and one interval before the others.
Nothing is lost, and the errors name `--time` and `snapshard_force_promotion()`, but an automated failover stops.

Cause: `LogUploader::UpdateOverdueVersion()` makes a commit overdue by its age alone, although no later commit has followed it. [The earlier fix](promotion_ignores_stalled_manager_log.md) needs that for a single
commit during an outage of the managers' uploads. To tell the two apart, a group could count only the time for which it still gets replies from a manager primary.

Fix: a commit ages only up to the last time at which the managers are known to have run: a later commit, or the last heartbeat reply to the group's primary. So `--latest` and a promotion can still omit only
commits of the last 5 s and one interval before that time.

Cost: a standby member gets no replies. While it uploads for a primary that cannot reach the archive, it assumes that the managers run, so both faults together still give the needless error.

Test: `tests/regressions/archive/loss_of_managers_blocks_promotion.py`, and `BaseBackupTest.LatestPointIsRestorableIfTheGroupsOutliveTheManagers`.
