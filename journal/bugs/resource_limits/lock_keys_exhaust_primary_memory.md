# One statement that locks many long keys makes a primary grow by gigabytes outside query_memory_mb

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L12, L7, L14
- Expected: 53200 or 54000; with query_memory_mb = 512 the RSS stays below 2,000 MB.
- Got: The primary's RSS passes 4,000 MB, where the script ends it. The statement writes no row.
- Cause: src/datanode/request_access.cc:313-329 counts 192 bytes for each lock, but not the key that the lock table copies.
  ON CONFLICT keeps its lock on an absent key (write_operators.cc:193) when another index has the conflict.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the lock table sums the key sizes of each owner, and `ReserveCapacity()` charges that sum.

Test: `tests/regressions/resource_limits/lock_keys_exhaust_primary_memory.py`.
