# A transaction that alternates SAVEPOINT and DDL makes the coordinator grow by gigabytes outside query_memory_mb

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L12, L2
- Expected: 53200 or 54000; with query_memory_mb = 512 the RSS stays below 2,000 MB.
- Got: With a definition of 1 MB, the coordinator's RSS passes 4,000 MB within 2,500 savepoints, where the script ends it.
- Cause: src/coordinator/session/state/transaction_block.cc:160-162 counts only a savepoint's name, although each one retains its
  version of the catalog, with the encoded and the decoded form of every changed definition.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a savepoint is charged for the definitions that have changed since the previous one, and fails with 53200 beyond the transaction's share.

Test: `tests/regressions/resource_limits/savepoints_with_ddl_exhaust_coordinator_memory.py`.
