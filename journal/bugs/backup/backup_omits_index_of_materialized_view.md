# Each backup exits with 1 if an index of a materialized view calls a user-defined function, and the restore omits that index

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the dump creates the functions of a materialized view's indexes first. Those indexes now also get violation queries, which cost a scan each.

Test: `tests/regressions/backup/backup_omits_index_of_materialized_view.py`.
