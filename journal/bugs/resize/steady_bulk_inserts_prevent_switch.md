# An INSERT of a few thousand rows every second keeps a resize from switching, if a scan of its table takes longer than that

Suspected from a model's reading, and reproduced at 78f3819f in a model-run test (hang, plain use). Beside one INSERT of 3,000 rows a second, a copy of 600,000 rows and index entries had sent 2.5 million after 25 s, and had not switched.
With statements of 1,000 rows, it switches. Writes are not delayed, and the resize can be cancelled.

Cause: the export learned only the key range of a bulk load, and with an index that range covers most of the table.

Fix: during an export, each member keeps the spills of new bulk loads in memory (`HeldSpills`), without those of rolled-back commands. A batch sends them before the write sets of the log entry that commits the load,
and `ImportCursor::spill_count` is the position within them. A member that lacks one of them, after a restart or because the load preceded the resize, adds the key range as before. So no member depends on that memory.

Loads with gaps of 0.3 s still prevented the switch for over 45 s, because a group reported its readiness only with the next periodic heartbeat, 250 ms after the load's vote. It now sends one every 5 ms for 250 ms after a load.
The same loads, also without any gap, then let the resize switch after 3 to 9 s.

Spilling later during an export was rejected. That only moves the threshold, takes about 400 bytes of memory per row, and gives such loads 40001 at the switch, which waits for them.

Cost: up to 128 MiB of memory on each member of a source, and a field of cluster version 5. A load that exceeds that limit, and any load under version 4, is still scanned.
An open transaction with a bulk load still delays the switch, as docs/operations.md says, and so do loads that overlap without end.

Tests: `tests/regressions/resize/steady_bulk_inserts_prevent_switch.py`, `ResizeTest.SendsTheFinalRowsOfABulkLoadWithoutAScan` and `SwitchesInAShortGapBetweenBulkLoads`.
