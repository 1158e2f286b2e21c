# A log whose first sector a scrub has "repaired" is unreadable at the next start, with every commit that was written after the repair

Found at 3f5e11b6 by the model-run tests of the area `durability` (loss, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/storage/repaired_log_is_unreadable_at_next_start.py`.
