# One ALTER TABLE with thousands of actions makes the coordinator grow by gigabytes outside query_memory_mb

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L12, L4, L14
- Expected: The statement succeeds or fails with 53200; with query_memory_mb = 512 the RSS stays below 2,000 MB.
- Got: The coordinator's RSS passes 4,000 MB, where the script ends it.
- Cause: src/sql/ddl/ddl_editor.cc:48 retains every replaced version of a definition until the statement ends, without a charge. Each
  action stores the whole table, so the memory is the action count times the definition's size.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: while the editor runs, each replacement of a definition is charged with twice its encoded size, so the statement fails with 53200.

Test: `tests/regressions/resource_limits/alter_table_actions_exhaust_coordinator_memory.py`.
