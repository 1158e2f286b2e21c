# The deleted rows of an existing table reach the publication of a parent that it is then attached to

Found by a model-run check with random transactions (wrong, rare use). 0.5.0 has it too.

Cause: the writes are logged for another publication, and `HasStartedRoute()` does not split the transaction when a committed table is attached.

Fix: none yet. A join marker would keep the remaining rows, but `MergeWriteBeforeJoin()` assumes that the table has no committed row.

Test: `tests/regressions/change_feed/attached_table_sends_deleted_rows.py`.
