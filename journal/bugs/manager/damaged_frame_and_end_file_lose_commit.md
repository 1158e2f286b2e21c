# If the last log frame and log/end are both damaged on all three managers, the cluster serves without an acknowledged commit

Suspected by a model's reading of the code, and then reproduced.

- Severity: loss
- Trigger: rare fault
- Promise: G1, G3, O14
- Expected: the acknowledged row, or managers that stop with XX001.
- Got: the cluster serves, and the row is missing.
- Cause: CheckEndPosition() (src/replication/log_recovery.cc) took every invalid log/end for a torn write.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `log/end` has two slots, which the frames overwrite in turn. After a power loss, one slot is valid, and if the other is not, the log has the frame after the valid slot's. Any other state is damage:
the peers repair one or two such members, and three stop with XX001. The number of flushes per frame is unchanged, and a file with one slot still opens.

Taking every invalid file for damage would stop the managers after three torn writes. Searching for the remains of a frame would miss one that was zeroed.

The cost: three managers that have lost only their end files' contents now stop too, because their bytes are those of this bug. `DamagedEndFileTest` covers each slot, and
`LostStateTest.ManagersWithThreeTornWritesOfTheirEndFileServe` the power loss. [What remains undetectable](../../lost-manager-state.md).

Test: `tests/regressions/manager/damaged_frame_and_end_file_lose_commit.py`.
