# After one flipped bit in the manager primary's MANIFEST, a manager that is reseeded from it issues transaction IDs a second time

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: P4, B8, G3, O14
- Expected: the damage is detected (XX001 or a repair); IDs keep increasing, and committed rows stay readable.
- Got: after a switchover to it and a coordinator restart, txid_current() is 36 although ID 63 had committed, and a committed row is missing.
- Cause: the checkpoint copies the MANIFEST unverified (src/storage/rocksdb_store.cc:216), and the receiver opens it as an earlier state.
src/manager/manager_store.cc:144 loads that state, and src/replication/replicated_log.cc:269 continues after the sender's index
without comparing it with the state's own. ManagerStore::Load (manager_store.cc:40) even accepts a checkpoint without any state.
- Repeats: 4 of 4 runs; control 0 of 3.

Fix: that of [the data node](../storage/checkpoint_copies_damaged_manifest.md); both roles use the same code.

Test: `tests/regressions/manager/reseeded_manager_reissues_ids.py`.
