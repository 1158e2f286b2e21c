# One flipped bit at a different offset of each member's log makes the scrubs discard a slot's whole backlog, although each entry has two intact copies

Found at 3f5e11b6 by the model-run tests of the area `durability` (loss, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: a repair writes the damaged segment again, with the missing entries from the peers (invariants 12 and 13 of `src/replication/README.md`). A start that skips damage keeps the earlier frames, and a reader's failure starts a repair too. Cost: two messages of cluster version 5. Before the raise, a damaged entry that a slot or the archive holds stays damaged, and its readers use another member. `SegmentRepairTest` has the other cases.

Test: `tests/regressions/storage/scrub_discards_log_that_slot_needs.py`.
