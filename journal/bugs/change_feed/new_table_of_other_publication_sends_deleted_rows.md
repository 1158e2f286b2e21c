# The deleted rows of a new table reach a later publication if another one had the table

Found by a model-run check of the rule that a publication applies from its statement on (wrong, rare use). 0.5.0 has it too.

Cause: the first publication needs the transient row, and its record does not say which publications had the table at the deletion.

Fix: from cluster version 6 on, the second publication's statement adds a join marker and a split. A stream that had no route merges the earlier writes into the insertions of the remaining rows.
A plain split would send the new table's rows before the deletions of a table whose name it takes later, so its parts follow all others.
A refusal with `0A000` was rejected: the coordinator does not know whether a transaction has deleted rows, so it would also have refused restores.

Test: `tests/regressions/change_feed/new_table_of_other_publication_sends_deleted_rows.py`.
