# A restore stops if a unique index that a partition inherits rejects a saved row

Found by a model's reading of the code, during the fix of `backup/restore_stops_at_check_of_partition`. The test's docstring has the symptom and the cause.

Fix: see `journal/bugs/backup/restore_stops_at_check_of_partition.md`.

Test: `tests/regressions/backup/restore_stops_at_inherited_index.py`.
