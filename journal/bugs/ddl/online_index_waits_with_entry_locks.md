# CREATE INDEX CONCURRENTLY waits for an idle writer while it locks its other entries, so unrelated updates hang, and ordered ones deadlock

Found at 3f5e11b6 by the model-run tests of the area `migrations` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/ddl/online_index_waits_with_entry_locks.py`.
