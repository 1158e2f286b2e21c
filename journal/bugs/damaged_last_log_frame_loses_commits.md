# If all three copies of the last log frame are damaged, the group drops it as a torn write and silently loses its commits

Found by a model's reading of `journal/replication-recovery.md`, and then shown in the simulation.

- Severity: loss
- Trigger: rare fault
- Promise: G1, G3
- Cause: only a later frame records that a frame was committed.

Fix: a data group now stops, because the manager [records the index of each committed write](group_with_old_disks_serves_partial_commits.md). The manager group stops if a running
coordinator or any data group [knows of the lost entries](storage_two_lost_manager_disks_hide_old_commits.md).

One case remains. All managers, the coordinator and the participants' primaries stop before any of them has logged anything after a commit, which takes up to 250 ms, and that frame is then
damaged on every manager. The commit is then lost as a whole. No recovery rule can detect this. The three members write a frame at the same time, so a power loss can tear all three copies,
and can leave the same bytes on every disk as the damage does. After that power loss nothing was acknowledged, and the cluster must serve. Only another durable write between the commit and
its acknowledgement would distinguish the two. It would add a flush to every commit, and the same argument applies to damage that covers both writes, which usually share a sector.

Test: `LostStateTest.DataGroupWithThreeDamagedCopiesOfItsLastFrameStops` in `tests/simulation/cluster/lost_state_test.cc`.
