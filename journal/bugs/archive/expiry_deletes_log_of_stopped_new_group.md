# An expiry deletes the log of a new group that is stopped before its resize

Found by a model-run tester, by reading the expiry. The test's docstring has the promise, the symptom and the cause.

Result: the times from the switch to the next base backup cannot be restored, at cluster version 5. `archive check` reports those times.
It needs a new group that is stopped for longer than `archive_retention_s`, and then has no part up to the last complete base backup at the switch.
That is so if a base backup is in progress from its start to the switch.

Cause: `RemoveRetiredGroups()` asks `MayBeNewGroup()` only for a group without parts. It deletes an expired part together with the whole log.

Fix: the expiry treats no group as retired while the manager primary's `cluster.toml` has it. It reads that file each time, and keeps the last incarnation of every group if it cannot.

Rejected: deciding from the group's log. After its own expiries, the log of a group that has left looks like that of a new one, so its last checkpoint would never be deleted.

Cost: a stopped group without buckets keeps its objects until the first expiry after its removal from that file.

Test: `tests/regressions/archive/expiry_deletes_log_of_stopped_new_group.py`.
