# One flipped bit at a different offset of each member's log makes the scrubs discard a slot's whole backlog, although each entry has two intact copies

Found at 3f5e11b6 by the model-run tests of the area `durability` (loss, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/storage/scrub_discards_log_that_slot_needs.py`.
