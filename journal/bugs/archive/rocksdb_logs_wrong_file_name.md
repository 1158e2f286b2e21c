# RocksDB's flush and compaction errors print unrelated text as their file name

Found at 78f3819f by a model-run tester of the operator's tools, under disk faults. No crash was seen.

Cause: `RocksLogShorterFileName()` skips as many bytes of `__FILE__` as the path of RocksDB's directory has. The path of the patched copy of `db_impl_compaction_flush.cc` is shorter, so the pointer was past its end.

Fix: cmake/rocksdb.cmake gives that copy its original name. The other patched file logs nothing. It has no cost.

Test: none. The strings of the built object were inspected.
