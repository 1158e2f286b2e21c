# If a record of a running primary's MANIFEST has a wrong checksum, a member that is reseeded exits with XX001 after every start, and the primary never notices the damage

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: rare fault
- Promise: O14, O15
- Expected: the damaged member stops or repairs itself, and the empty one recovers. "Damage is never returned or copied" (src/storage/README.md).
- Got: the empty member exits 14 times in 30 s, naming its own copy of the MANIFEST, and does not recover.
- Cause: src/storage/rocksdb_store.cc:216-217 copies the MANIFEST without reading its records, and the receiver's failed open (rocksdb_store.cc:230) is not
reported to the sender. The same cause as storage/checkpoint_copies_damaged_manifest.py, but a check on the receiver alone does not fix this.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the sender [checks the copied MANIFEST](../storage/checkpoint_copies_damaged_manifest.md), marks its store as damaged and stops. After its restart, the intact
member seeds both others.

Test: `tests/regressions/storage/primary_with_damaged_manifest_stops_reseeded_member.py`.
