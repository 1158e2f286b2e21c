# A record variable gets wrong field collations if only the execution determines its row type

Found by a model-run review of [the fix for other assignments](record_variable_loses_field_collations.md). The test's docstring has the promise, the symptom and the cause.

Fixed. The binder cannot know the row of a function that returns `record` without output parameters, of a parameter of `EXECUTE`, or of one of several branches.
So a `Record` now carries its fields' collations, as PostgreSQL's row types do, with a new tag at cluster version 6. That replaced the binder's derivation of paths, which was 200 lines longer.

Test: `tests/regressions/data_types/dynamic_row_loses_field_collations.py`.
