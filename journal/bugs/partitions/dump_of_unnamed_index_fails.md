# A dump fails to load if a partition has an index that `ON ONLY` has left unnamed

Seen at 3f5e11b6 in the model-run round trips of the area `upgrade` (promise, rare use), as "already exists".

Cause: the index of the parent gives its copy a generated name, which the dump then assigns to that copy or to another one.

Fix: a restore first renames an unnamed index that has the requested name.

Test: `tests/regressions/partitions/dump_of_unnamed_index_fails.py`.
