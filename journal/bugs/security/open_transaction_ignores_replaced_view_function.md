# An open transaction reads other tenants' rows after a function in a view's condition, or a view or function in a SECURITY DEFINER function, has been restricted

Found by a model-run tester of privileges, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and the cause.

Fix: a view counts as changed if one of its routines is replaced. Within a definer's code, each view and routine is also compared for the role that called it, even if the definer is the administrator.
Cost: 40001 for such open transactions, and one manager round trip for the first use of a view or routine in the administrator's code. [A function below a view's function](open_transaction_ignores_nested_function.md) was fixed later.

Test: `tests/regressions/security/open_transaction_ignores_replaced_view_function.py`.
