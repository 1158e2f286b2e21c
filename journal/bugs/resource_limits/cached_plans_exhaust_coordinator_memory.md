# Distinct short queries on a view make a coordinator grow far beyond query_memory_mb, although each has finished

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L12, L14
- Expected: With query_memory_mb = 512 the coordinator's RSS stays below 2,000 MB.
- Got: The RSS grows by 3.6 MB per distinct query and passes 2,000 MB after about 550; each event loop caches 2,048.
- Cause: src/coordinator/session/cache/statement_cache.cc:89-92,143 bounds the cache by entry count and text size only. A plan contains
  the expanded views and folded constants, so its size is unrelated to its text, and plan nodes are not charged.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `PlanMemory` accounts for each plan above 32 KiB. Such a plan is cached only up to 4 MiB, and up to 128 MiB for the process.
Any other counts as query memory, and is made again for each use unless it is prepared.

Test: `tests/regressions/resource_limits/cached_plans_exhaust_coordinator_memory.py`.
