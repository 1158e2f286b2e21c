# An open transaction reads other tenants' rows after a name in a policy's function has come to denote a stricter function or view

Found by a model-run tester of the fixes for policies, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and the cause.

Fix: in a definer's code, and below a routine of a policy or of a restricting view, a query gets 40001 if one of its views is replaced, or if the name of one of its tables or views,
with or without its schema, resolves differently in the latest catalog (`IsRelationNameRebound()`). A call there compares the routines of its name in all schemas.

Cost: 40001 for such open transactions, also after a function of the same name was created in an unrelated schema. The first read of a table in the administrator's `SECURITY DEFINER` code
now takes a manager round trip, as in other roles' code. A new function that shadows a built-in one is not detected.

Test: `tests/regressions/security/open_transaction_ignores_rebound_name.py`.
