# A few sessions that prepare statements within the per-session limits make the coordinator grow by gigabytes

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L12, L2
- Expected: 53200 or 54000; with query_memory_mb = 512 the RSS stays below 2,000 MB.
- Got: The coordinator's RSS passes 4,000 MB, where the script ends it. The control's texts of 33 kB are charged and get 53200.
- Cause: src/coordinator/session/cache/statement_cache.cc:37 does not charge a text of up to 32 KiB because the cache bounds it, but a
  prepared statement keeps its tree and plan after eviction. prepared_statements.cc:30 counts only the text: 16 MiB per session.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a named statement is charged by the estimate for large texts, once for all sessions that share its tree.
Preparing fails with 53200 when the session's statements exceed its share.

Test: `tests/regressions/resource_limits/prepared_statements_exhaust_coordinator_memory.py`.
