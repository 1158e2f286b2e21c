# If a primary is killed while a bulk INSERT waits behind a long write-back, each new primary refuses all requests until that write-back has ended

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5
- Expected: writes resume within 10 s. The old primary served single-row writes during the same write-back.
- Got: with store syncs of 0.25 s on all members and a commit of 200 MB, a write takes 0.04 s before the kill and 27 s after it, with 13 handovers.
- Cause: src/datanode/primary.cc:74 accepts no link until every inherited spill is stored (src/datanode/transaction_table.h:98), and spills queue behind
any write-back job, flush or checkpoint. Coordinators report it as unreachable, so the role also changes every 2 s (primary.cc:99).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a new primary indexes the keys of the spills that it has not stored (`InheritedSpills`), which needs no disk, and then serves. The three paths that read
`kRows` for a request wait for those spills only if their key or range has such a key.

Cost: a request for a row of the unstored part of a bulk insert, or a scan whose range has one, still waits for the write-back, as the insert itself does.
The index takes about 20 bytes for each such row. `StoreStallTest.NewPrimaryDelaysOnlyRequestsForSpilledRowsThatItHasNotStored` covers reads, scans, inserts and
updates, for a load that commits and one that aborts.

Test: `tests/regressions/storage/failover_waits_for_write_back.py`.
