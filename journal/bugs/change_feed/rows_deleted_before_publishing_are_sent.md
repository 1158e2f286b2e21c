# The feed sends rows that were deleted before their table was published

Found by a model-run check of the rule that a publication applies from its statement on (wrong, rare use). 0.5.0 has it too.

Cause: the writes to a new table, or to one of another publication, are logged, and a stream decoded them under the publications at the commit.

Fix: from cluster version 6 on, a removal from an unpublished table logs no transient row. A committed table that joins a further publication splits the transaction, and that publication's streams omit the earlier part.
[A new table of another publication has its own fix](new_table_of_other_publication_sends_deleted_rows.md).

Test: `tests/regressions/change_feed/rows_deleted_before_publishing_are_sent.py`.
