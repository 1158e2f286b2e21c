# A later add-group makes the times of an earlier group with the same number unrestorable

Found at 6906e39e by a model-run tester of the archive (needless failure, rare use). d0d242a9 refuses these times too.

Result: if a group is added and removed without a base backup in between, its times can be restored until the next `add-group`. From then on, every time from its switch to the next base backup is refused.

Cause: without a base backup of the new map, `FollowSwitch()` tries only the latest incarnation of an added group.

Fix: `FindAddedIncarnation()` tries each incarnation, and [selects it by the ID of the resize](restore_uses_canceled_group.md).

Cost: a few requests to the store for each later incarnation.

Test: `tests/regressions/archive/later_add_group_hides_removed_group.py`.
