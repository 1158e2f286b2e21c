# A switchover of a healthy group moves reads of a replicated table to a group that is down, where they fail after 30 s

Found by the model-run tests of the area `promotion`. Line numbers are those of the tested commit.

- Severity: hang; a regression since 0dd6aaf
- Trigger: one group is down, and no link to another one is open for a moment (here: a switchover of the only other group)
- Promise: G6, G7, D14
- Expected: each cursor continues on the new primary of group 0, as in 0dd6aaf.
- Got: half of them wait for group 1, until statement_timeout (5 s here) or 57P03.
- Cause: since 50574530, FragmentStream::ResendRequest() calls DistributedTransaction::ChooseReplicaGroup(). Without an open link, that
returns the transaction's default group, however long it has been down, and a queued call is never moved to a link that opens later.
- Repeats: 3 of 3 runs; control 0 of 2. The control has the same failed group, and no switchover.

Fix: while a read that any replica can serve is queued, its stream chooses again every 50 ms, and moves to a group whose link has opened.
That also covers a read that starts while no link is open. A read of a transaction that has a participant stays in its queue.

Test: `tests/regressions/transactions/replicated_read_moves_to_failed_group.py`.
