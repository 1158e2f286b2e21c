# remove-group crashes the members of a remaining group one after another if an index has a key close to the row limit

Found at 3f5e11b6 by the model-run tests of the area `resize` (crash, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/resize/wide_index_key_crashes_target.py`.
