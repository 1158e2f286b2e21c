# A member keeps its whole damaged store in store/damaged after it has been repaired, so the disk space is never freed

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: resource leak
- Trigger: rare fault
- Promise: O14 (src/storage/README.md keeps the directory in case no peer has an intact copy)
- Expected: the directory is removed once the member has a peer's copy, or at its next start.
- Got: it remains after the repair and a restart. docs/operations.md does not tell the operator to remove it.
- Cause: RocksDbStore::Open() (src/storage/rocksdb_store.cc) removes it only to replace it with the next damaged store.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: once a member is no longer recovering, its store and log hold every committed entry, and a worker removes `store/damaged` and `store/unverified`. That covers a repair
from the member's own log as well as one from a checkpoint. A rename precedes the removal, so a crash leaves no partial store that a start could move back.

Test: `tests/regressions/storage/damaged_store_is_never_removed.py`.
