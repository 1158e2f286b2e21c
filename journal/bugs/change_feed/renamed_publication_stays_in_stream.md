# After a publication is replaced by renaming, a running stream still sends the tables of the renamed one

Found at 3f5e11b6 by the model-run tests of the area `feed` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the decoder looks each publication up by its name, and uses the ID only in a catalog without that name.

Test: `tests/regressions/change_feed/renamed_publication_stays_in_stream.py`.
