# One query of 20 kB that references a large view many times makes the coordinator grow by gigabytes, despite statement_timeout

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L12, L5, L14
- Expected: 53200, 54001 or 57014; with query_memory_mb = 512 the RSS stays below 2,000 MB.
- Got: The coordinator's RSS passes 4,000 MB, where the script ends it.
- Cause: src/sql/binder/bind_from.cc:238-258 parses and binds a view's text for each reference, up to 10,000 times, without a charge or a
  checkpoint. statement_cache.cc:33 charges only the statement's own text. 1,500 casts to a domain with a long CHECK also passed 2,300 MB.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `PlanningScope` charges what planning allocates, from jemalloc's counters of the thread.
See [resource_limits/planning_is_not_preempted](../resource_limits/planning_is_not_preempted.md).

Test: `tests/regressions/resource_limits/view_expansion_exhausts_coordinator_memory.py`.
