# After two members lose their directories, the third commits the rows of a large INSERT that ROLLBACK TO had undone

Found by the model-run tests of the area `maintenance`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: rare fault. A standby crashes between a large INSERT and its ROLLBACK TO. After the COMMIT, the other two members lose their directories.
- Promise: G1, G3, O15 (docs/guarantees.md: "The group then stops rather than serve a part of a transaction").
- Expected: the table is empty, as when the standby crashes after the ROLLBACK TO (--control), or the primary exits with XX001.
- Got: the group serves thousands of rows that were never committed, and `cluster verify` exits with 0.
- Cause: GroupState::ApplyRecord(SpillRollbackRecord) (src/datanode/group_state.cc:186) does not raise last_write_index. A transaction
without other writes on the group logs no prepare, so its vote names the index of its last spill, which the lagging member has.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a rollback of spills counts as a write, so the vote names it and the group stops. A withdrawn prepare did not have this bug, because another prepare always follows it.
A commit of only spilled rows now also raises the index by which a group detects old managers.

Test: `tests/regressions/transactions/lost_spill_rollback_commits_rolled_back_rows.py`.
