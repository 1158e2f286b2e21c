# After an upgrade, a stale unique index that exceeds one transaction's memory is never rebuilt, and its table refuses every new row

Found by the model-run tests of the area `administration`. 5a984fe has the bug after an upgrade from either release. An upgrade to 45c4b11 was not tried.

- Severity: promise (insertions fail until the operator drops the index or raises query_memory_mb)
- Trigger: an upgrade, with a large unique index on a function that has changed, such as regexp_replace() with alternatives in a group
- Promise: D18, O24
- Expected: the index is rebuilt, and an INSERT then succeeds.
- Got: each rebuild logs "out of memory", and each INSERT gives 55000. CREATE INDEX gives 53200, so the index cannot be replaced either.
- Cause: RunRowWork() (src/sql/ddl/ddl_steps.cc) let the sort of the entries hold 64 MiB, whatever work_mem and query_memory_mb were.
  A transaction gets half of query_memory_mb, so with 64 the sort failed before it could continue on disk.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: all row work of DDL spills at a sixth or less of the query memory that is free on its coordinator. The first diagnosis, that the entries
exceeded the transaction, was wrong: they are spilled to the store, and a plain `CREATE INDEX` failed in the same way. The sort needs temporary files within `spill_limit_mb`.

Test: `tests/regressions/upgrades/large_stale_index_is_never_rebuilt.py`.
