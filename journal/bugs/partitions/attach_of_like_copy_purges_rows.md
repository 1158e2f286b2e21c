# If a table that was created LIKE a partition is attached to another parent, its committed rows are purged about a second later

Found at 3f5e11b6 by the model-run tests of the area `migrations` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/attach_of_like_copy_purges_rows.py`.
