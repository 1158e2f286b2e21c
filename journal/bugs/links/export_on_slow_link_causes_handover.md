# An export that fills a link of 25 Mbit/s makes the data primary hand over as a slow host, which aborts the group's open transactions. Needs root

Found by the model-run tests of the area `routes`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use, on a link below 4 MiB/s
- Promise: L14, O10
- Expected: a heavy statement causes no election. All hosts have the same links.
- Got: handovers ("its round trips are much slower"), and 40001 in an unrelated transaction.
- Cause: only a transfer of 4 MiB/s or more excuses slow round trips (src/replication/primary_placement.cc).
- Repeats: at 4, 10 and 25 Mbit/s.

Fix: none yet. d323da9f excused every rate that the link had never carried with normal round trips. That kept primaries on slow hosts
(links/small_transfer_keeps_primary_on_slow_host), also on fast links, and was reverted.

Test: `tests/regressions/links/export_on_slow_link_causes_handover.py`.
