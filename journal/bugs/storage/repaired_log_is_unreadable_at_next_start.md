# A log whose first sector a scrub has "repaired" is unreadable at the next start, with every commit that was written after the repair

Found at 3f5e11b6 by the model-run tests of the area `durability` (loss, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: a repair closes the segment and replaces its file, header included, and the scrub verifies headers. For the logs that 3f5e11b6 has left so, a start searches the segment for the salt. It gives up if the file has frames of two salts that could both be current. Cost: one more read of 128 bytes per extent of a pass.

Test: `tests/regressions/storage/repaired_log_is_unreadable_at_next_start.py`.
