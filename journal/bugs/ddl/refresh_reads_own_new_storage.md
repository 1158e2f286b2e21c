# REFRESH of a materialized view that reads its previous rows through a view sees none of them, and so discards its accumulated history

Found at 3f5e11b6 by the model-run tests of the area `migrations` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the query is bound before the new storage is stored in the catalog, so it scans the previous one.

Test: `tests/regressions/ddl/refresh_reads_own_new_storage.py`.
