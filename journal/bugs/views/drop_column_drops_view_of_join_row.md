# DROP COLUMN ... CASCADE drops a view that uses the column only in a whole-row reference to a join

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: none yet. `BindWholeRow()` records each column of a join as used. A view would have to keep the join's columns apart from those that are added or dropped later.

Test: `tests/regressions/views/drop_column_drops_view_of_join_row.py`.
