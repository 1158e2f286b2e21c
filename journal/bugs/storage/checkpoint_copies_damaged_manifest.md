# After one flipped bit in a data primary's MANIFEST, a member that is reseeded from it serves an earlier state: acknowledged rows are missing, without any error

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: G3, O14, O15, P1
- Expected: the damage is detected (XX001 or a repair), and every member that becomes a standby has all acknowledged rows.
- Got: the member reports itself ready. After a switchover to it, count(*) is 1,000 of 2,300.
- Cause: src/storage/rocksdb_store.cc:216 verifies only table files, and the checkpoint copies the MANIFEST from the disk. The receiver takes
the damaged record for a torn tail. src/datanode/group_state.cc:336-341 accepts the earlier progress, and
src/replication/replicated_log.cc:269 continues after the sender's index without comparing the two, so the entries in between are never applied.
- Repeats: 4 of 4 runs; control 0 of 3.

Fix: the sender checks every record of the copied MANIFEST, and stops with XX001 if one is invalid. The receiver opens and verifies the whole checkpoint before
it removes its own store, which costs one more read of the checkpoint. `Seeding` then compares the installed index with the one that the sender announced, for
data nodes and managers alike. `StoreFaultTest.DamagedCheckpointReplacesNothing` and `ReplicatedLogTest.StopsIfACheckpointHasAnotherIndexThanItsSenderReports`
cover the receiver.

Test: `tests/regressions/storage/checkpoint_copies_damaged_manifest.py`.
