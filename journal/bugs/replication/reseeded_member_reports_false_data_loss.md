# A member that is being reseeded exits with "no member has an intact copy" when its primary pauses, although both peers are intact

Found by the model-run tests of the area `restart`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: rare fault. Under write load, a member with an empty directory installs a checkpoint, and the primary pauses for 3 s. The
    checkpoint must be newer than the member's start, which the script ensures with a switchover during the first transfer.
- Promise: O15, O14. docs/operations.md gives this error only if all three members have lost their data, and then advises a restore.
- Expected: The member stays `recovering`, votes for the other standby, and catches up.
- Got: It exits with XX001, "no member has an intact copy of the group's data". The group has no primary until the paused one returns.
- Cause: HandleCheckpointInstalled() raises required_index to the checkpoint's spill_index. CheckForDataLoss() compares that with
    last_hello.last of the peers, which dates from this member's start. So any election timeout or broken link to the primary between
    the installation and the end of the catch-up counts as a loss on all members.
- Repeats: 3 of 3. With --control, the primary pauses after the member has recovered.

Fix: a member that has heard a primary since its start no longer reports a loss, because that primary had every committed entry. Two related false alarms are fixed too:

- A member now sends a Hello when it has recovered its entries. Its outdated `has_lost_entries` made a recovering peer refuse every vote after a further disk loss
  (`RaftTest.RecoveringMemberVotesForAPeerThatHasRecoveredFromADiskLoss`).
- A member that has lost only its store reports the end of its log. An entry that only one of two such members has cannot be committed, and no longer stops the group
  (`ReplicatedLogTest.UncommittedEntryDoesNotStopAGroupWithTwoLostStates`). If the other member's log is lost, no member can tell, and the group still waits for the operator.

Test: `tests/regressions/replication/reseeded_member_reports_false_data_loss.py`.
