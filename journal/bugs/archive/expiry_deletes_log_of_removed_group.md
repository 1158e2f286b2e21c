# A failover of the managers deletes the archived log of a group that was added and removed without a checkpoint

Found at 6906e39e by a model-run tester of the archive (loss of restorable times, rare use). d0d242a9 deletes that log too, but could not restore from it.

Result: a time at which the group served is restored before a switchover of the managers, and refused after it. `archive check` reports an intact archive.

Cause: `RemoveRetiredGroups()` deletes each group that is in no base backup and has no part. A restore from the preceding base backup needs its whole log.

Fix: it keeps a group whose log leads from the first entry to a bucket map that includes the group, and that is later than the map of the oldest base backup. A canceled group has no such map.

Cost: each expiry reads the log of such a group up to its switch, and that of a canceled group once to its end.

No expiry finds a released group that is still uploading: a group leaves only once its stored head covers its last write, or its members have no `archive_location`. The same loss did occur [before a group joins](expiry_deletes_log_of_new_group.md).

Test: `tests/regressions/archive/expiry_deletes_log_of_removed_group.py`.
