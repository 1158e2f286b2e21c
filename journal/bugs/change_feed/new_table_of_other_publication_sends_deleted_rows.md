# The deleted rows of a new table reach a later publication if another one had the table

Found by a model-run check of the rule that a publication applies from its statement on (wrong, rare use). 0.5.0 has it too.

Cause: the first publication needs the transient row, and its record does not say which publications had the table at the deletion.

Fix: none yet. A split at the second publication's statement would send the new table's rows before the deletions of a table whose name it takes later.
The record could instead have the index of an intermediate catalog that is no split.

Test: `tests/regressions/change_feed/new_table_of_other_publication_sends_deleted_rows.py`.
