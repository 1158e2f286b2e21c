# If reads of the log fail for a few seconds, the members discard entries that are intact on their disks

Suspected at 3f5e11b6 by a model's reading in the area `durability`, and then reproduced (loss, rare fault). The scrub took one failed read for damage, and the repair discarded the log up to that extent,
with the backlog of slots.

Fix: a repair reads the segment again, and a failed read never shows that a member lacks a held entry (invariant 13 of `src/replication/README.md`). Cost: a transient failure rewrites one segment.

Test: `tests/regressions/storage/transient_read_errors_discard_log.py`.
