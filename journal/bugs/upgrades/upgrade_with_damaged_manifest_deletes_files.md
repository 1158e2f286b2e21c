# At the first start after an upgrade, a member with a damaged MANIFEST deletes its newer table files; if all three do, the rows are gone

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: O14, G3
- Expected: the group serves all rows, or each member keeps its table files, as it does if this release wrote the MANIFEST (the control).
- Got: all three members delete table files whose rows are no longer in the log, and the group does not serve.
- Cause: RecoverManifest() (src/storage/rocksdb_manifest.cc) checks nothing without a SYNCED_SIZE file, which earlier releases did not write.
  RocksDB takes the damaged record for a torn tail, and removes the files that the later records name.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: before RocksDB opens a MANIFEST without a size file, the store's files are hard-linked into `store/unverified`, or copied if the file system has no links. They stay until the
member has recovered. Parsing the MANIFEST more strictly would not do: a truncated one looks intact, and one with a torn append must open. If all three members have such damage, the group
still does not serve, but its table files are kept. `StoreFaultTest.DamagedManifestWithoutSizeFileDeletesNoTableFile` restores all rows from the copy.

Test: `tests/regressions/upgrades/upgrade_with_damaged_manifest_deletes_files.py`.
