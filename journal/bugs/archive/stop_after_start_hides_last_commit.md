# A stop just after a start hides the last commit from `--latest`

Found by a model-run tester, which stopped three hosts at once after each start. The test's docstring has the promise and the symptom.

Result: `cluster down` exits with 0, `archive check` passes, and `--latest` silently ends before acknowledged commits. The data directories have them,
and the archive restores them after the next start. About one in eight such stops showed it.

Cause, from the objects of one run: a group's primary was elected 160 ms before the stop. The managers logged a step that relies on its first entry.
`Primary::RecordHistoryPosition()` appends their new `HistoryId` lazily, and the group never logged it. So its objects have the earlier ID,
`ConfirmHistoryFrom()` fails, and the plan ends there, before a commit on another group. `cluster down` does not compare the plan's end with the log's.

Fix, in part: a primary logs a new `HistoryId` at once. The script then lost no row in 72 stops, against 4 in 17 without that, in parallel runs. It costs one flush for each new ID.

Still open, from reading: the group can stop in the few milliseconds between the managers' step and its own flush, or never get that reply. The latter [has been reproduced](commit_after_group_stop_is_hidden.md), and needs no recent start.
A full fix needs the managers to rely on an entry only once the group has logged their ID, or `cluster down` to plan the restore and compare its end with the log's.

Test: `tests/regressions/archive/stop_after_start_hides_last_commit.py`. It repeats the stop for 50 s, and does not force the timing.
