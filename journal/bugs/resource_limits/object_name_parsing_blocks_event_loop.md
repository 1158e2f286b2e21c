# A 70-byte call of to_regtype() blocks an event loop for seconds and takes gigabytes outside query_memory_mb

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, L12, C10
- Expected: An error within statement_timeout, while other sessions continue; with query_memory_mb = 512 the RSS stays below 2,000 MB.
- Got: SELECT 1 in another session takes 3.8 s, an unrelated COMMIT gets 40001, and the coordinator's RSS reaches 2,140 MB.
- Cause: src/sql/catalog/catalog_functions.cc:21 passes up to 16 MiB of a value to the SQL parser, without the charge of
  statement_cache.cc:33. Coordinator-only functions never leave the loop (src/sql/functions/call_cost.cc:108). All reg* casts do this.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a text above 16 KiB is refused as an object name with 54000. An identifier has at most 63 bytes.

Test: `tests/regressions/resource_limits/object_name_parsing_blocks_event_loop.py`.
