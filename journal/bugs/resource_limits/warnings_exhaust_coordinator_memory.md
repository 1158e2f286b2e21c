# A query that raises a warning for each row makes the coordinator grow without a bound

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L12, L18, L14
- Expected: The warnings are sent as they arise, or the query fails with 53200; with query_memory_mb = 512 the RSS stays below 2,000 MB.
- Got: The coordinator's RSS passes 4,000 MB, where the script ends it.
- Cause: src/coordinator/session/state/session_state.cc:132-135 appends each notice to the output buffer, which is not charged and is
  drained only between result rows. Callers per row: lock_statements.cc:97, session_functions.cc:130.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: each notice charges the unsent output beyond 1 MiB, so the query fails with 53200.

Test: `tests/regressions/resource_limits/warnings_exhaust_coordinator_memory.py`.
