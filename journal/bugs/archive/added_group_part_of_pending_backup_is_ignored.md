# Below cluster version 5, a restore ignores an added group's part of a base backup in progress

Found by a model-run tester, by reading the planner. The test's docstring has the promise, the symptom and the cause.

Result: the times from the switch to the next base backup cannot be restored, although the added group had archived its first checkpoint before the switch.
It needs a base backup that is requested before the group starts, and is not complete at the switch. `archive check` reports those times.

Cause: the group writes its part under the requested number. `FindLastPart()` accepts only numbers up to that of the restored base backup.

Fix: without an earlier part, `FindLastPart()` returns the first part of a later base backup that precedes the cut. The log indexes decide that, as for any other part.
The planner, each member's restore and `archive check` use it, and the search for the added incarnation reads the log after such a part.
The expiry is unchanged: it already keeps the whole log and all later parts of such a group.

Cost: at cluster version 5, such a restore now needs that part instead of the log before it.

Test: `tests/regressions/archive/added_group_part_of_pending_backup_is_ignored.py` and `BaseBackupTest.RestoresAnAddedGroupFromItsPartOfAnIncompleteOne`.
