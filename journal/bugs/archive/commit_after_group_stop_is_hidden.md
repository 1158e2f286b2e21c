# A commit after its groups' stop is missing from `--latest`

Found by a model-run test that stopped three hosts under load and restored `--latest`. One of 12 stops of one host after another lost one acknowledged commit, 6 s after the start.
Every `cluster down` exited with 0, and `archive check` found no defect. The source had the commit after its next start.

Cause: the second host's stop hands the managers over to the last host, and takes the groups' majority. The new manager primary commits a prepared transaction
under a `HistoryId` that the groups can no longer log. Its writes are archived, but `ConfirmHistoryFrom()` fails, so the plan ends at the election.
This is the [remaining case](stop_after_start_hides_last_commit.md) of a group that never gets the reply. It needs no recent start, and no narrow window.

Fix: a group's entries are confirmed by the `HistoryId` under which their term was registered, and not by that of the step. See [the decision](../../confirmed-entries.md). Standbys and promotions had the bug too.

Test: `tests/regressions/archive/commit_after_group_stop_is_hidden.py`. It pauses the manager primary during a `COMMIT`, and stops the data nodes before the election.
`StandbyTest.AppliesACommitUnderAHistoryIdThatNoGroupHasLogged` does the same for a standby.
