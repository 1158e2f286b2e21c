# After a group has recovered from two lost directories with all its commits, the next commit stops it permanently with XX001

Found by the model-run tests of the area `restart`. Line numbers are those of the tested commit.

- Severity: crash (permanent: the group's data can no longer be read)
- Trigger: rare fault. While one standby is down, cross-shard INSERTs fail with 23505; nothing commits. The other two members then
    lose their directories. The coordinator keeps running.
- Promise: O15, P1. docs/operations.md stops a group only if "no member has the group's latest commits".
- Expected: The group recovers from the third member, and keeps serving.
- Got: It recovers and acknowledges one INSERT. Then each primary exits with "the group has lost committed writes", also after a restart
    of all nodes, although every commit is on all three members.
- Cause: GroupClient::write_index_ is the maximum over all votes that the coordinator's loop has ever received, also those of aborted
    transactions and of earlier terms. Commit() sends it as the index of its own writes, so the manager records an index of the lost log.
- Repeats: 3 of 3. With --control, the coordinator restarts before the INSERT, and the group keeps serving.

Fix: a commit carries the term and the log index of its own vote on each participant, so the votes of other transactions no longer count.

The same index could also hide a loss. A transaction that had voted before both directories were lost, and committed after the new primary had logged other writes, was acknowledged
without its writes on that group. The manager now records each new primary's last write index, and rejects such a commit with 40001. It also rejects a commit whose vote precedes the group's last 32 primaries.
`LostStateTest.CommitFailsIfANewPrimaryLacksItsPrepare` shows that case.

A tester's load script also reported 1 of 14,591 commits missing after such losses. That was its own error: psycopg leaves a `transaction()` block without COMMIT and without an exception if the
connection broke in the rollback of a nested block. In a repeated run, the one missing row was the one whose connection had been closed at the end of its block.

Test: `tests/regressions/replication/stale_write_index_stops_intact_group.py`.
