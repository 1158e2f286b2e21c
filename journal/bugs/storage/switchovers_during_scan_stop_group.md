# A primary that hands over during an expensive scan hangs until the scan's slice ends, so a second switchover stops the group's writes

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: operator action
- Promise: P5, L14, O9 (docs/query-execution.md: "Handovers can repeat any number of times")
- Expected: each former primary becomes a standby, and an INSERT after two switchovers succeeds within 10 s.
- Got: both former primaries stop answering, and the group has no majority for over 30 s, after which the report fails with 57P03.
- Cause: Primary::~Primary() (src/datanode/primary.cc) joins the scan worker on the event loop. Destroying the links does not call
  Abandon() for their requests, as Request::Cancel() does, so the worker evaluates the filter for all remaining rows of its slice.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the destructor of a link abandons the computations of its requests, as a cancellation and the end of a transaction already did. The demotion then waits only
for the next checkpoint of each running slice, or for a store read that is in progress.

Test: `tests/regressions/storage/switchovers_during_scan_stop_group.py`.
