# An added group deletes the start of its log, although the next base backup can need it

Found by a model-run tester, by reading the expiry. The test's docstring has the promise, the symptom and the cause.

Result: the times from the switch to the next base backup cannot be restored, although the archive has the group's earlier part and the log after it. `archive check` reports an intact archive.
It needs an expiry in the added group during the copy, and then a base backup for which that group writes no part before the switch. d0d242a9 refuses those times also without the expiry.

Cause: `RemoveExpiredObjects()` assumes that the group's part of the first base backup replaces its earlier log. `FollowSwitch()` accepts only the part of the base backup that it restores.

Fix: a restore starts an added group from its last part that precedes the switch, also from one of an earlier base backup, and the expiry keeps that part. The planner compares log indexes
instead of the clocks of two hosts. Each member derives the part from the plan's cut, so no format changes, and cluster version 4 has the fix too.
A group discards a checkpoint during which its bucket map has changed, because the expiry would take it for one before the switch.
`archive check` stopped at each switch. It now follows it, and reads the parts and the log of each added group.

Rejected: keeping the whole log, because a group that runs without buckets would never release it.

Cost: such a group keeps one more part and the log since then, until the next base backup expires. A member's restore lists its group's parts.
`archive check` now exits with 1 for the times that cluster version 4 cannot restore after a switch.

Test: `tests/regressions/archive/added_group_expires_log_before_next_backup.py`, `BaseBackupTest.RestoresAnAddedGroupFromItsPartOfAnExpiredOne` and `BaseBackupTest.TheCheckReadsTheLogOfAnAddedGroup`.
