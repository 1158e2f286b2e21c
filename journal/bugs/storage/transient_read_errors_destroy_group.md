# If reads of table files fail for 2 s while a group's members start, and they are restarted once, as by systemd, each discards its intact store and deletes its log; the group never serves again

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: P1, O14
- Expected: no byte on any disk was damaged, so the group serves every acknowledged row once reads work again.
- Got: all three discard their logs, and 20 s after the fault no statement is served. If the fault hits running members, two do so; the third survives
only through the bug of storage/unreadable_table_file_prevents_reseeding.py.
- Cause: src/storage/rocksdb_store.cc:254-262 takes a second failed read for damage, and src/replication/log_recovery.cc:125-133 then deletes the log, which has the
only copy of the commits since the last flush. A member does so even if it holds the group's last copy, and never looks at store/damaged again.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a start no longer changes a damaged or unusable log; the first append from an elected primary does. A member that has lost entries exits with XX001 if none
of the three logs is electable. Each start verifies `store/damaged` again, and uses it, as long as its replacement is empty. Keeping the files was not enough:
the first member to return could win the election without the last commit, which only the logs of the other two hold. So if two members have lost entries, they
vote only for a log that reaches the end of their own. `ReplicatedLogTest.KeepsItsLogUntilAnUnreadableStateReturns` forces that case.

Test: `tests/regressions/storage/transient_read_errors_destroy_group.py`.
