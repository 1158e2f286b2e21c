# A READ COMMITTED write applies a replaced trigger to a migrated row

Found by a model-run tester, on 3f5e11b6. A statement that waited for a migration got the new row and the old function or view, and stored a mixture.

Cause: a run that had read a newer version relied on table locks to exclude DDL, but replacing a function or a view takes none.

Fix: such a run that has used a routine, a view or a domain confirms the catalog, and is repeated if that has changed. Cost: one round trip to the manager after
such a wait.

Test: `tests/regressions/definitions/read_committed_write_fires_replaced_trigger.py`.
