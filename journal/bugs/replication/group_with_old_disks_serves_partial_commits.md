# A data group whose three directories are old copies serves without its later commits, so half of a transfer is missing

Suspected by the model-run tests of the area `storage`, and then shown in the simulation. Two lost directories and a lagging third member have the same effect.

- Severity: loss
- Trigger: rare fault
- Promise: G1, G3, P2
- Cause: the three logs are valid, and nothing outside the group recorded how long they must be.

Fix: each vote names the log index of the group's last prepare or spill, and the manager records it in the commit step. A new primary compares that index with its own before it
accepts a coordinator, and exits with XX001 if it is behind. The length of the log would not do, because each election adds an entry. An index in the heartbeat would miss the last 250 ms.

It costs about 5 bytes in each vote and for each participant of a commit, and data format 3. Such a group used to serve without the lost commits, and now needs its newest directory or a backup.

Test: `LostStateTest.DataGroupWithThreeOldDisksStops` in `tests/simulation/cluster/lost_state_test.cc`.
