# While a client fills and truncates a one-row staging table several times per 250 ms, no dropped or truncated table is removed from the disk

Found by the model-run tests of the area `crashes`. Line numbers are those of the tested commit.

- Severity: unbounded disk use
- Trigger: plain use
- Promise: src/storage/README.md: "a dropped table of more than 1 MiB" is "compacted at once".
- Expected: the 60 MB of a dropped table leave the store within seconds, because no snapshot can read it.
- Got: they stay on every member for as long as the staging table is in use, like those of all later DROP, TRUNCATE and table rewrites.
- Cause: src/datanode/primary.cc, ProposeCleanup(): if any dropped storage has a version in the overlay, the whole list is discarded. The list ends at the
reply's horizon, and the versions below that horizon are written back only after this same record. So if each heartbeat interval (250 ms) has a write
and a TRUNCATE of one table, the list always has such a storage, and dropped_through_version never advances. The manager's list grows too.
- Repeats: 4 of 4, and with 45c4b11. A stall of the client for one heartbeat interval hides it. With --control the staging table is emptied by DELETE.

Fix: the primary keeps a blocked list, and logs it in place of a later blocked one once its versions are written back.

Test: `tests/regressions/storage/frequent_truncate_prevents_storage_removal.py`.
