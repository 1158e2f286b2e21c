# pg_restore --jobs may run a trigger, a policy, a foreign key or a publication's member before the entries that it needs

Found by a model's reading of the code, during the fix of `parallel_pg_restore_fires_triggers`. The test's docstring has the symptom and the cause.

Fix: see `parallel_pg_restore_fires_triggers.md`.

Test: `tests/regressions/pg_dump/dump_lacks_dependencies_on_rows.py`.
