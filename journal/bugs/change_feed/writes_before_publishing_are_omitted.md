# A transaction's writes to a table are omitted if the table is unpublished at that statement, although it is published at the commit

Found at 3f5e11b6 by the model-run tests of the area `feed` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/change_feed/writes_before_publishing_are_omitted.py`.
