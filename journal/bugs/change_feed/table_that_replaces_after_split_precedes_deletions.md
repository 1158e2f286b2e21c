# A table's rows precede the deletions of the table that it replaces after a split

Found by a model-run check with random transactions (wrong, rare use). 0.5.0 has it if the table leaves another publication, but not if it joins one.

Cause: the writes before the split were in the first part, but had the table's later name.

Fix: a table that is attached after its first split, or takes the name of an ended route, is deferred like one with a join marker.

Test: `tests/regressions/change_feed/table_that_replaces_after_split_precedes_deletions.py`.
