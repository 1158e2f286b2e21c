# If an added group cannot write to the archive, a restore silently takes the data of a canceled group with the same number

Found at 6906e39e by a model-run tester of the archive (loss). d0d242a9 has it too. 3f5e11b6 refuses the restore.

Result: after `add-group`, `cancel-resize` and another `add-group` whose members cannot write to the archive, `archive check` and `--latest` exit with 0. The restored table has about 6,500 of 12,000 rows.
It needs the second group's log to end between the canceled group's checkpoint and the end of that group's log.

Cause: without a base backup of the new map, `FollowSwitch()` takes the latest incarnation that has objects, and accepts its part by the time alone. Only `OpenEmptyGroup()` requires the record of this resize.

Fix: `FindAddedIncarnation()` accepts only an incarnation whose log has a record of this resize, or whose part has the version of the new map. If there is none, the restore fails.

Cost: if the log before the group's part is missing, the planner reads the log from that part to the next layout record.

Test: `tests/regressions/archive/restore_uses_canceled_group.py`.
