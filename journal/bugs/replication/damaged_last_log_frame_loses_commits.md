# If all three copies of the last log frame are damaged, the group drops it as a torn write and silently loses its commits

Found by a model's reading of `journal/replication-recovery.md`, and then shown in the simulation.

- Severity: loss
- Trigger: rare fault
- Promise: G1, G3
- Cause: only a later frame records that a frame was committed.

Fix: a data group now stops, because the manager [records the index of each committed write](../replication/group_with_old_disks_serves_partial_commits.md). The manager group stops if a running
coordinator or any data group [knows of the lost entries](../manager/two_lost_manager_disks_hide_old_commits.md).

No other node may know of the managers' last frame, and a power loss can leave the same bytes in it as damage does. So after each frame, and before acknowledging it, a manager
overwrites and syncs `log/end` with the frame's last position. A log that ends before that position is damaged. One such member is repaired by its peers, and three stop with XX001.
A torn frame was never recorded there, and a missing `log/end` is ignored, so no power loss and no directory of an earlier release stops a member. Damage to both files was
[a further bug](../manager/damaged_frame_and_end_file_lose_commit.md). A marker in the segment would usually share the frame's sector.

Cost: each frame of the managers' log takes two flushes in sequence instead of one, which delays each commit and each assignment of IDs by one `fdatasync`. It was not measured on a real disk.

Tests: `LostStateTest.DataGroupWithThreeDamagedCopiesOfItsLastFrameStops` and `ManagersWithThreeDamagedCopiesOfTheirLastFrameStop` in `tests/simulation/cluster/lost_state_test.cc`.
