# A record variable gets wrong field collations if only the execution determines its row type

Found by a model-run review of [the fix for other assignments](record_variable_loses_field_collations.md). The test's docstring has the promise, the symptom and the cause.

Open. The binder cannot know the row of a function that returns `record` without output parameters, or of a parameter of `EXECUTE`. Of several branches, it takes the first that has a field with the collation C.
By the code, a call in a stored expression passes no collations either, and a row keeps at most 4,096 nested paths.
A complete fix stores the collations in `Record`, which changes the format of row values between nodes.

Test: `tests/regressions/data_types/dynamic_row_loses_field_collations.py`.
