# Clients that do not read their results fill a primary's query memory, and another client's small scan then fails with 53200

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: L12, B4
- Expected: The largest consumer gets 53200, so a balance report that needs no more than each stalled scan still runs.
- Got: With query_memory_mb = 64, it fails beside about 300 stalled scans, which keep their memory.
- Cause: src/common/query_memory.cc:24-26 and 45 fail only a computation that grows. A stalled scan keeps its buffers on the primary
    (src/datanode/open_cursors.h) and never grows, so each new scan above 128 KiB fails instead.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `OpenCursors` keeps the waiting requests in the order of their last fetch, and evicts the oldest with 53200 once they hold
three quarters of the available memory. Evicting the largest would hit an active export first, because its buffers have grown.
Transactions below 128 KiB stay exempt.

Test: `tests/regressions/resource_limits/stalled_readers_fill_query_memory.py`. Its first form no longer showed the bug, because a scan that
returns 10 rows now holds little memory. It fetches 5,000 rows instead, and fails without the fix beside 320 readers.
