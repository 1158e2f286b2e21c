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

Fix: none yet.

Test: `tests/regressions/storage_failover_waits_for_write_back.py`.
