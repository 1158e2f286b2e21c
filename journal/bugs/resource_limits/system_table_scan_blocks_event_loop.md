# With a large schema, a query on information_schema.columns for one table blocks an event loop and takes gigabytes

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, L12, C10
- Expected: The query ends at statement_timeout or with 53200, other sessions continue, and the RSS stays below 2,000 MB.
- Got: With 3 million columns, the coordinator's RSS reaches 3,070 MB, and an unrelated COMMIT gets 40001 (session expired).
- Cause: src/sql/system_catalog/system_catalog.cc:92-97 builds all rows of a system table in one step on the loop, before any filter,
  and the row vectors are not charged.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `RowWriter::AddRow()` charges each row and is a checkpoint. The reader retains the catalog meanwhile. All rows are still built before any filter.

Test: `tests/regressions/resource_limits/system_table_scan_blocks_event_loop.py`.
