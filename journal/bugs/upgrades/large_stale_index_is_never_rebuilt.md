# After an upgrade, a stale unique index that exceeds one transaction's memory is never rebuilt, and its table refuses every new row

Found by the model-run tests of the area `administration`. 5a984fe has the bug after an upgrade from either release. An upgrade to 45c4b11 was not tried.

- Severity: promise (insertions fail until the operator drops the index or raises query_memory_mb)
- Trigger: an upgrade, with a large unique index on a function that has changed, such as regexp_replace() with alternatives in a group
- Promise: D18, O24
- Expected: the index is rebuilt, and an INSERT then succeeds.
- Got: each rebuild logs "out of memory", and each INSERT gives 55000. CREATE INDEX gives 53200, so the index cannot be replaced either.
- Cause: RebuildIndex() (src/sql/ddl/index_rebuild.cc) writes all entries in the one transaction of its first pass. That transaction gets
  half of query_memory_mb. With 64, a build of 500,000 entries on a group succeeds, and one of 700,000 fails.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: none yet.

Test: `tests/regressions/upgrades/large_stale_index_is_never_rebuilt.py`.
