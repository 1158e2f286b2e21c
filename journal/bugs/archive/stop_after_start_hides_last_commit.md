# A stop just after a start hides the last commit from `--latest`

Found by a model-run tester, which stopped three hosts at once after each start. The test's docstring has the promise and the symptom.

Result: `cluster down` exits with 0, `archive check` passes, and `--latest` silently ends before acknowledged commits. The data directories have them,
and the archive restores them after the next start. About one in eight such stops showed it.

Cause, from the objects of one run: a group's primary was elected 160 ms before the stop. The managers logged a step that relies on its first entry.
`Primary::RecordHistoryPosition()` appends their new `HistoryId` lazily, and the group never logged it. So its objects have the earlier ID,
`ConfirmHistoryFrom()` fails, and the plan ends there, before a commit on another group. `cluster down` does not compare the plan's end with the log's.

Fix, in part: a primary logs a new `HistoryId` at once. The script then lost no row in 72 stops, against 4 in 17 without that, in parallel runs. It costs one flush for each new ID.

That left the few milliseconds between the managers' step and the group's flush, and a group that never gets the reply. Now the managers rely on a term
only once its group has logged the registration. See [the decision](../../confirmed-entries.md).

Test: `tests/regressions/archive/stop_after_start_hides_last_commit.py`. It repeats the stop for 50 s, and does not force the timing. `ArchiveTest.NoStepReliesOnATermWhoseRegistrationItsGroupHasNotLogged` does.
