# A connection pool that prepares the same 400 joins of 6 tables on each connection gets 53200, because their plans are no longer shared

Found by the model-run tests of the area `failover`. Line numbers are those of the tested commit.

- Severity: refusal of an ordinary workload (regression)
- Trigger: plain use
- Promise: C1, L2, L12
- Expected: as on 45c4b11, the sessions of an event loop share one plan per statement, so memory does not grow with the connections.
- Got: with 8 event loops, about the 28th of 64 connections gets 53200 at an RSS of 570 MiB. 45c4b11 serves all 64 with 310 MiB.
- Cause: PlanMemory in src/coordinator/session/cache/statement_cache.cc admits plans above 32 KiB only while their total in the whole process
is below 128 MiB, whatever the number of event loops, and evicts none. Beyond that, StorePlan() drops each new plan, so every session plans
again and keeps a private copy in its prepared statement, which counts as query memory. A weak reference would keep them shared.
- Repeats: 3 of 3 runs; control 0 of 1; 45c4b11 0 of 2.

Fix: a statement keeps weak references to its uncached plans, so the sessions of a loop share them. The bug was in no release.

Test: `tests/regressions/resource_limits/pool_exhausts_memory_with_unshared_plans.py`.
