# If a data primary's table files hang while only scans wait for them, it never hands over, and the reports wait without a bound

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: G4, L22, G7
- Expected: a primary "whose store hangs while requests wait for it" hands over after 4 s (docs/guarantees.md), and the report continues on its successor.
- Got: the report still waits after 20 s, and the primary is unchanged.
- Cause: the scan worker (src/datanode/primary.cc:51) is no MonitoredWorker, so src/datanode/primary.cc:137 does not see it. It has two threads, so two
hung scans also block every large scan of cached rows. journal/store-stall.md lists this as a limit; the guarantees do not.
- Repeats: 2 of 2 runs; control 0 of 2.

Fix: the scan worker is monitored too. Its stall time cannot be used, because a slice can compute for long at its low priority, so only time inside a file
read counts (`MonitoredWorker::GetSlowReadTime()`). The rule and its costs are those of [slow reads](../storage/primary_with_slow_store_never_hands_over.md).

Test: `tests/regressions/storage/scan_on_hung_store_causes_no_handover.py`.
