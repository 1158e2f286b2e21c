# remove-group crashes the members of a remaining group one after another if an index has a key close to the row limit

Found at 3f5e11b6 by the model-run tests of the area `resize` (crash, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the target logs a batch's rows with a cursor whose keys have at most 4 KiB and whose ranges are supersets, and a longer scan position in a second record. The format is unchanged. Cost: one more log entry for a batch that ends at a longer key, and a few rows may be scanned twice.

Test: `tests/regressions/resize/wide_index_key_crashes_target.py`, and `wide_keys_of_bulk_load_crash_target.py` beside it.
