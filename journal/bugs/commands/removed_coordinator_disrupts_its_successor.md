# A lost coordinator is removed and another is added, as documented. When the lost machine boots again, every transaction on the new coordinator fails

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: O12, P5
- Expected: the removed coordinator is refused, as a replaced member is, and the new one keeps committing.
- Got: 11 s after the old coordinator has started, 10 of 10 transactions that last 0.3 s fail with 40001 on the new one.
- Cause: src/cluster/administration.cc:143 reuses the lowest free index, and coordinators have no generation. The old machine still has its cluster.toml,
in which it is coordinator-1, so a check of the host would not help. src/manager/manager_state.cc:48 lets each process end the other's sessions.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: coordinators have generations. `remove-coordinator` raises `next_coordinator_generation` in cluster.toml, and `add-coordinator` assigns it. Peers
refuse a lower generation, and the removed coordinator exits. The check of the address alone would not suffice: a member on the returning machine has
the old configuration too, and would relay for it.

Test: `tests/regressions/commands/removed_coordinator_disrupts_its_successor.py`.
