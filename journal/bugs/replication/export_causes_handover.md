# A read-only export that fills the data primary's network link makes it hand over as a slow host, which aborts the group's open transactions. Needs root

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: L14, O10
- Expected: a heavy statement causes no election. All hosts have the same links (100 Mbit/s, with a queue of 20 ms).
- Got: with four clients that read a table for 20 s, two handovers ("its round trips are much slower"), and 40001 in an unrelated transaction.
- Cause: src/replication/primary_placement.cc:179-181 takes only CPU time and logged bytes for the primary's own load, not the bytes that it sends. Results,
backups and checkpoints queue on its link, and line 189 takes that delay for a slow network.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: round trips do not count in a second in which the primary sends or receives 4 MiB in messages of 16 KiB or more. That covers results, loads, backups
and checkpoints, and excludes the small messages of short transactions. The cost is that a primary with a slow network keeps its role until such a transfer ends.
A slower transfer that fills the link, or one by another node of the host, still looks like a slow network. A limit of 512 KiB was wrong:
the reports of the fault tests read 1 to 2 MiB/s, so `degrade_by_delay` and `degrade_by_loss` failed.
`PrimaryPlacementTest.RoundTripsDoNotCountDuringLargeTransfers` checks that the handover follows afterwards.

Test: `tests/regressions/replication/export_causes_handover.py`.
