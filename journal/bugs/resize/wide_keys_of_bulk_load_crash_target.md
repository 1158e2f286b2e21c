# A bulk load of wide keys that commits during the copy of remove-group crashes the members of the remaining group

Found by reading, and reproduced at 3f5e11b6 in a model-run test (crash, rare use). The cursor had two keys of 16 MiB beside a row of 32 MiB, which exceeded the size of a log entry.

Fix and cost: those of [wide_index_key_crashes_target](wide_index_key_crashes_target.md).

Test: `tests/regressions/resize/wide_keys_of_bulk_load_crash_target.py`.
