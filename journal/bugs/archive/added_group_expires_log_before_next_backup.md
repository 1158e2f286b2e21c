# An added group deletes the start of its log, although the next base backup can need it

Found by a model-run tester, by reading the expiry. The test's docstring has the promise, the symptom and the cause.

Result: the times from the switch to the next base backup cannot be restored, although the archive has the group's earlier part and the log after it. `archive check` reports an intact archive.
It needs an expiry in the added group during the copy, and then a base backup for which that group writes no part before the switch. d0d242a9 refuses those times also without the expiry.

Cause: `RemoveExpiredObjects()` assumes that the group's part of the first base backup replaces its earlier log. `FollowSwitch()` accepts only the part of the base backup that it restores.

Fix: none yet.

Test: `tests/regressions/archive/added_group_expires_log_before_next_backup.py`.
