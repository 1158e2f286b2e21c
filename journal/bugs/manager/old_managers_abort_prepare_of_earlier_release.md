# Old copies of the managers abort a committed transfer that an earlier release prepared, and the newest directories then serve its other half

Found by the model-run tests of the area `relays`. Line numbers are those of the tested commit.

- Severity: lost data (half of an acknowledged transfer, without an error)
- Trigger: operator action. The managers are copied during a transfer, whose prepare is still undecided on one group at an upgrade.
  The new release first runs on those copies, and then on the newest directories. With --control, the new release also logs the prepare.
- Promise: P1, P2, G1, G3, and docs/operations.md, Failures
- Expected: the total balance is unchanged, or the group stops with XX001, "has discarded the writes of committed transaction".
- Got: the cluster serves the credit without its debit.
- Cause: a prepare of an earlier release has no history position, so Primary::RecordReportedAbort() (src/datanode/primary.cc) does not log its abort.
- Repeats: 5 of 5 runs, from f82de28, 45c4b11 and 7fa759d; control 0 of 1.

Fix: the abort of such a prepare is logged too, with the empty position, so every history checks it. If the earlier release had
prepared it under old copies, the newest managers may have committed another transaction with that ID. The group cannot tell, and
then stops needlessly.

Test: `tests/regressions/manager/old_managers_abort_prepare_of_earlier_release.py`.
