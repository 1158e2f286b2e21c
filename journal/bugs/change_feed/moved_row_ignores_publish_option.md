# With `publish = 'insert, update'`, an UPDATE of the distribution column is sent as a bare insertion, which stops the subscriber with a duplicate key

Found at 3f5e11b6 by the model-run tests of the area `feed` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/change_feed/moved_row_ignores_publish_option.py`.
