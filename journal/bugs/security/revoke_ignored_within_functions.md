# REVOKE does not apply to the queries of a function or a DO block

Found by a model-run tester, on 3f5e11b6. An open transaction still read a table after `REVOKE SELECT`, if the query was in a `DO` block.

Cause: `StartExecution()` skipped the check within any computation, on the assumption that such a query belongs to a system view.

Fix: it checks at any depth. `CatalogCache` keeps the catalog with the latest privileges, so that a loop of queries plans only once more. Cost: one round trip
to the manager before a function's first read of each table, in an interactive transaction of a role other than the administrator.

Test: `tests/regressions/security/revoke_ignored_within_functions.py`.
