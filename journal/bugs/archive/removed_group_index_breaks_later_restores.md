# A removed group's log index stops the backups and restores after the next `add-group`

Found by a model-run tester in random resizes with restores. The test's docstring has the promise, the symptom and the cause. d0d242a9 has it too.

Result: after `remove-group` under load and a later `add-group`, no base backup completes, `--latest` fails, and `archive check` reports a gap from the new group's last index to the removed group's.
That lasts until the new group's log is as long as that of the removed one. Then a restore of a time in between exits with 0, but cuts the new group at that index, and the restored managers stop with XX001.
With three leaving groups, it showed in 3 of about 19 removals with paused manager standbys, and in 1 of 13 without any fault. 3f5e11b6 has the same erasure, but passed 13 removals without a fault.

Cause: by reading, a heartbeat of a leaving group arrives between the proposal and the application of the `ChangeLayout` that releases it. Its `RecordRestoreBounds` then adds the erased entry to `reported_indexes_` again,
and the `ChangeLayout` of the next `add-group` keeps it. In the random run, the plans of all times within 3 s of the switch cut the new group at index 95, which its predecessor had reached at its release.

Fix: a `ChangeLayout` also erases the reported indexes of the groups that were not active before it. So an entry that an earlier release has left is gone at the next `add-group`, but not if that has already run. It costs nothing.
`write_indexes_` had [a similar mistake](added_group_inherits_untracked_index.md).

Test: `tests/regressions/archive/removed_group_index_breaks_later_restores.py`. It repeats the resizes instead of forcing the race, which `ManagerStateTest.AnAddedGroupDoesNotInheritTheLateReportOfARemovedOne` does.
