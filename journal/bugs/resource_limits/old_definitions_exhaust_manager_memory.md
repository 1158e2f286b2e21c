# Repeated DDL on one large definition makes all three managers retain up to 256 copies of it

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L14, L4
- Expected: With a catalog of 5 MB, each manager's RSS stays below 900 MB.
- Got: After 230 small ALTER TABLE statements, each manager's RSS is 1,200 MB.
- Cause: src/manager/catalog_state.cc:13,84-85 keeps the last 256 catalog images, bounded by count and not by size or age. At the limit
  of 16 MiB per transaction that would be 4 GiB in every manager.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the older images are dropped once the definitions that only they retain exceed 64 MiB. A coordinator that is further behind gets the whole catalog.

Test: `tests/regressions/resource_limits/old_definitions_exhaust_manager_memory.py`.
