# DROP COLUMN ... CASCADE drops a view that uses the column only in a whole-row reference to a join

Suspected in a model-run review, and reproduced on 3f5e11b6.

Cause: `BindWholeRow()` recorded each column of a join as used, because the names that a view stores would have revived a dropped one as a field.

Fix: a dropped column stays marked through joins and aliases, and the whole row and the printed definition omit it. So the view no longer depends on it.
The dependency remains where the view would break otherwise: if it selects a field of a computed record, or has a `record` column, which PostgreSQL refuses.
A view that was created below cluster version 5 also keeps it, because an earlier coordinator would return the dropped field. `DROP COLUMN` without `CASCADE` names such a view.

Test: `tests/regressions/views/drop_column_drops_view_of_join_row.py`. PostgreSQL 15 passes it, except that its printed definition gains a column that was added later.
