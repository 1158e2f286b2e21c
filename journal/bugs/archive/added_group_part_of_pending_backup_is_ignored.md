# Below cluster version 5, a restore ignores an added group's part of a base backup in progress

Found by a model-run tester, by reading the planner. The test's docstring has the promise, the symptom and the cause.

Result: the times from the switch to the next base backup cannot be restored, although the added group had archived its first checkpoint before the switch.
It needs a base backup that is requested before the group starts, and is not complete at the switch. `archive check` reports those times.

Cause: the group writes its part under the requested number. `FindLastPart()` accepts only numbers up to that of the restored base backup.

Fix: none yet. The planner could accept any part that precedes the cut. `FindPartBeforeSwitch()` and `archive check` have the same limit on the number.

Test: `tests/regressions/archive/added_group_part_of_pending_backup_is_ignored.py`.
