# During a resize, wide keys make every turn of a primary's event loop slow, until a large append causes an election

Found by CI (needless failure, rare use): the `COMMIT` of [wide_keys_of_bulk_load_crash_target](wide_keys_of_bulk_load_crash_target.md) got 40001 in 2 of 3 runs of the suite.

Cause: each 5 ms tick of the `GroupResizer` copied the first and last key of every bulk load to find an undecided one, and since ea12c83a did so twice. With keys of 16 MiB, that was 71% of the
source primary's CPU time. A turn sends 128 KiB on a local link, so an append of 32 MiB took 3 to 7 s, and a standby campaigned 5.2 s after its last complete message. Each heartbeat and write-back
copied these keys too, also without a resize. On a target, each tick copied the `ImportCursor` with its scan position.

Fix: a load keeps a superset of its key range with bounds of at most 4 KiB. Periodic work lists only the IDs of loads, and reads the cursor in place. The format is unchanged.
Cost: a sweep or scan of a load also reads the rows that share the first 4 KiB of its first or last key.

Remaining: the turn that logs and sends a row of 32 MiB takes up to 0.3 s of CPU time. A primary that gets less than about a fifth of a core during that turn still loses its role.

Test: `tests/regressions/resize/wide_keys_slow_event_loop.py` (3.3 and 0.6 ms per turn before, 0.06 ms after), and `BulkLoadTableTest`.
