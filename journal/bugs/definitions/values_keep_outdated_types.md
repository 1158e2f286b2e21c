# Loops, arrays and arguments keep outdated columns and labels

Found by a model that tried other inputs for related bugs, on 3f5e11b6. After DDL within a call, `account.*` filled the wrong columns, and `FOR`, `FOREACH` and
`EXECUTE ... USING` stored labels that no longer existed.

Cause: nothing converted a value when the catalog changed during a call.

Fix: The interpreter keeps the catalog of its variables, and carries them over before it binds anything under another one. A query whose catalog changes before
it starts is bound again. Arguments and the rows of a loop are converted from the catalog in which they were computed. Cost: none without DDL.

Test: `tests/regressions/definitions/values_keep_outdated_types.py`.
