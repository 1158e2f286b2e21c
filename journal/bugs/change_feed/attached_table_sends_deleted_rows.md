# The deleted rows of an existing table reach the publication of a parent that it is then attached to

Found by a model-run check with random transactions (wrong, rare use). 0.5.0 has it too.

Cause: the writes are logged for another publication, and `HasStartedRoute()` does not split the transaction when a committed table is attached.

Fix: the statement is a split, like any other that adds a committed table to a publication, so a stream without an earlier route omits the earlier writes, as PostgreSQL does.
The split alone broke the usual way to divide a default partition: the table counted as attached after a split, and its deletions followed the new partition's insertions.
So that split also applies to the new parent's partitions and names the parent, and such a table is not deferred. 900 random transactions that attach a written table then matched PostgreSQL; 600 had 23 differences before.

Test: `tests/regressions/change_feed/attached_table_sends_deleted_rows.py`.
