# The feed sends a new table's rows before the deletions of the table that it replaces, if it joins a publication and then leaves the stream

Found by a model-run check of the join marker, with random transactions. 0.5.0 does not have this bug.

Cause: the parts of a table with a join marker were deferred only under its final route. Under an ended route, its rows were in the part before the join.

Fix: those parts are deferred to the split that ends the route. They precede the other tables' part there, because one of those can take the name later.
A partition's parts follow it, because it has the deletions of the other partitions.

Test: `tests/regressions/change_feed/replacing_table_that_leaves_precedes_deletions.py`.
