# A locking query returns a row that its own function has changed, if the call is in a subquery of the select list

Found by a model-run tester of the fixes for locking queries, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and the cause.

Fix: the binder and the planner both use `VolatileCallFinder`, for which a subquery's result counts as a call if any subquery or `WITH` query of the statement has one.
Cost: a second lock request for such a query, as for a direct call.

Test: `tests/regressions/row_locks/locking_query_ignores_function_in_subquery.py`.
