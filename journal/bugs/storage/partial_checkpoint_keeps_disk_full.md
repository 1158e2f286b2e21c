# A member whose disk was filled by a checkpoint download never starts again. Needs root

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: O14, O15
- Expected: once the large table is dropped, the restarted member removes the partial download and
copies the now small store.
- Got: every start exits with 53100, although only its obsolete files in `transfers` fill the disk.
- Cause: src/replication/replicated_log.cc:402-407 removes `transfers` only after the store and the
log have opened, which both write.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a member removes `transfers` before it opens its store or its log.

Test: `tests/regressions/storage/partial_checkpoint_keeps_disk_full.py`.
