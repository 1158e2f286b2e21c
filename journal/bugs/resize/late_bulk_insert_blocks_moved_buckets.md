# If an INSERT of a few thousand rows commits just before the switch, the moved buckets are down while their table is copied again

Found at 3f5e11b6 by the model-run tests of the area `resize` (hang, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: a group is not ready while any of its transactions has a spill queue, or its prepares exceed 16 MiB in total. That alone leaves the transactions that start after the report.
So during the copy, the vote of a bulk load, or any vote beyond 4 MiB since the last answered heartbeat, waits for the answer to a heartbeat that includes it. By then the manager has either
proposed the switch, and rejects the commit, or has the new report. No timeout is involved.

A copy that has to start again after the switch now ignores the rate limit, because its targets serve nothing meanwhile. It still takes as long as the rows need.

Cost: during a copy, such votes take a round trip to the manager, beside their replication.

Test: `tests/regressions/resize/late_bulk_insert_blocks_moved_buckets.py`, and `ResizeTest.BulkLoadAfterTheLastReportLeavesNoScanForTheSwitch`.
