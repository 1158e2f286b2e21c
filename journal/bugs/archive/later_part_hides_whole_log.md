# A damaged checkpoint of an added group fails a restore from an earlier base backup

Found by a model-run tester, by reading the fix of [the ignored part](added_group_part_of_pending_backup_is_ignored.md), which introduced it. The test's docstring has the promise and the symptom.

Result: at cluster version 5, no `--base-backup` restores the times from the switch to the next base backup, although the group's whole log is intact.

Cause: `FindLastPart()` returns a part of a later base backup, and `OpenAddedGroup()` prefers any part to the whole log.

Fix: `OpenAddedGroup()` takes a later part only if it cannot replay the whole log. No release had this bug.

Test: `tests/regressions/archive/later_part_hides_whole_log.py`.
