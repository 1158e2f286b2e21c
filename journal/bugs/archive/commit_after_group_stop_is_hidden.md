# A commit after its groups' stop is missing from `--latest`

Found by a model-run test that stopped three hosts under load and restored `--latest`. One of 12 stops of one host after another lost one acknowledged commit, 6 s after the start.
Every `cluster down` exited with 0, and `archive check` found no defect. The source had the commit after its next start.

Cause: the second host's stop hands the managers over to the last host, and takes the groups' majority. The new manager primary commits a prepared transaction
under a `HistoryId` that the groups can no longer log. Its writes are archived, but `ConfirmHistoryFrom()` fails, so the plan ends at the election.
This is the [remaining case](stop_after_start_hides_last_commit.md) of a group that never gets the reply. It needs no recent start, and no narrow window.

Fix: none yet; it was found too late for an attempt. 3f5e11b6 has it too. A standby or a promotion uses the same check, and probably misses the same commits; that was not tested.
`cluster down` could plan the restore if a group's last `HistoryId` is not the managers', and fail if the plan ends before their last commit.

Test: `tests/regressions/archive/commit_after_group_stop_is_hidden.py`. It pauses the manager primary during a `COMMIT`, and stops the data nodes before the election.
