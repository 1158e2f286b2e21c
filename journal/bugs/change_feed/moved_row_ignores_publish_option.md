# With `publish = 'insert, update'`, an UPDATE of the distribution column is sent as a bare insertion, which stops the subscriber with a duplicate key

Found at 3f5e11b6 by the model-run tests of the area `feed` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: from cluster version 5 on, the plan marks both halves of a move, the log keeps the marks, and the decoder filters them as an update. A row that is deleted and inserted again is sent as its two halves unless insertions and updates are both published. The marks take no further byte in the log.

Test: `tests/regressions/change_feed/moved_row_ignores_publish_option.py`, and `transient_and_moved_rows_follow_publish_option.py` beside it.
