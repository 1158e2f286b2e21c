# A prepared statement with an enum parameter and a Bind message over 64 KiB crashes the coordinator while another session commits DDL

Found by the model-run tests of the area `memory`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L14, D1, C6
- Expected: the UPDATE succeeds beside DDL on other tables, as it does with a parameter of 60,000 bytes.
- Got: the coordinator ends with SIGSEGV in Catalog::Decode(), and all its sessions end.
- Cause: use after free. src/coordinator/session/protocol/extended_query.cc:34-35 passes *GetCachedCatalog() without owning it. A large Bind
  is a computation, so Catalog::Decode() is preempted at Value::DecodeFrom(). The next catalog change frees the image (snapshot_cache.cc:32),
  which Decode() and cache/catalog_cache.h:21-22 then read. Many column defaults only widen the window: 4,000 suffice under AddressSanitizer.
- Repeats: 6 of 6 runs; control 0 of 2.

Fix: Bind no longer reads any catalog: enum parameters are parsed when the execution starts.

Test: `tests/regressions/resource_limits/large_bind_beside_ddl_reads_freed_catalog.py`.
