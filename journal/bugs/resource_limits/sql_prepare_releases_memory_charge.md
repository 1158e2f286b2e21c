# Large statements that are prepared with the SQL command PREPARE do not count against query_memory_mb

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L12 (docs/query-execution.md, Memory: SQL text above 32 KiB counts while it stays prepared)
- Expected: 53200, as for the same texts in Parse messages (the control); with query_memory_mb = 512 the RSS stays below 2,000 MB.
- Got: The coordinator's RSS passes 4,000 MB, where the script ends it.
- Cause: src/coordinator/session/statement/utility_statements.cc:150 creates the inner ParsedStatement without the memory charge of
  the outer one, so the charge ends with the PREPARE statement.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the inner statement shares the charge of the outer one.

Test: `tests/regressions/resource_limits/sql_prepare_releases_memory_charge.py`.
