# A flipped bit in a log frame that the store already contains makes a starting member delete all later, intact frames; if it is the last copy, the group never serves again

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: O14, O15, P1
- Expected: when two members have lost their directories, the third holds the data (docs/operations.md, Failures). Nothing that it needs is damaged.
- Got: "the log is damaged after index 0; repairing it from the peers", and the group does not serve.
- Cause: src/replication/log_recovery.cc:50-52 ends the log at the first damage, also below durable_index, and lines 93 and 130-133 remove what follows before
any peer has supplied it. Obsolete frames stay in the first segment and in a recyclable one, and nothing reads them while the member runs.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: if the store contains everything before a valid frame that follows damage, the log starts with that frame.
`ReplicatedLogTest.LastCopySurvivesDamageToAFrameThatItsStateContains` also covers a second start.

Test: `tests/regressions/replication/damage_in_obsolete_log_destroys_group.py`.
