# A locking query returns the old values of a row that a function in its WITH query or IN subquery has changed

Found by a model-run tester of the core, in a comparison of 391 locking queries with PostgreSQL 15. The fix of
[locking_query_ignores_function_in_subquery](locking_query_ignores_function_in_subquery.md) does not cover it. The test's docstring has the promise, the symptom and the cause.

Fix: `VolatileCallFinder` also counts the scan of a `WITH` query, if any subquery or `WITH` query has a call. Cost: such a query requests its locks from the coordinator, as for a direct call.

Test: `tests/regressions/row_locks/locking_query_ignores_function_in_with_query.py`.
