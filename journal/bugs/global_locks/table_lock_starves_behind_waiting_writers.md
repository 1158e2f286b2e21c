# CREATE PUBLICATION, ALTER TABLE and every other table lock wait forever while the table's writers queue for a busy advisory lock or for another table

Found at 3f5e11b6 by the model-run tests of the area `feed` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/global_locks/table_lock_starves_behind_waiting_writers.py`.
