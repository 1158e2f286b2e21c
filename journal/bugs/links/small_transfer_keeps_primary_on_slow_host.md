# A client that reads 300 KB/s keeps a data primary on a host with a slow network. Needs root

Found by the model-run tests of the area `forwarders`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault. The primary's host gets a delay of 20 ms in each direction, without a bandwidth limit. From then on, one client reads
  a row of 60 KB five times a second. With --control, it reads only the row's key.
- Promise: O10
- Expected: the primary leaves the slow host after 4 to 10 s, because the reads do not cause the delay.
- Got: it stays while the reads continue, so every commit of the group waits for the slow link.
- Cause: PrimaryPlacement::UpdateNetworkLoad() (src/replication/primary_placement.cc, d323da9f) attributes slow round trips to any transfer over
  128 KiB/s that exceeds tolerated_transfer_size_. That starts at 0 in each process, and grows only on a primary with normal round trips.
- Repeats: 3 of 3 runs; control 0 of 2; 7fa759d 0 of 3 (handover after 4 s).

Fix: d323da9f is reverted, which reopens links/export_on_slow_link_causes_handover.

Test: `tests/regressions/links/small_transfer_keeps_primary_on_slow_host.py`.
