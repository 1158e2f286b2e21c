# A transaction's changes never reach the feed if it removes their table from the publication, alters it, and adds it again

Found at 3f5e11b6 by the model-run tests of the area `design` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: that of `detached_partition_loses_changes.md`. The statement that publishes the table again gives 0A000.

Test: `tests/regressions/change_feed/republished_table_loses_changes.py`, and `temporarily_unpublished_table_loses_changes.py` beside it.
