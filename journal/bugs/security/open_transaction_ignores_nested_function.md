# An open transaction reads other tenants' rows after a function has been restricted that a view's function calls in turn

Found by reading, in a model-run fix of [the direct call](open_transaction_ignores_replaced_view_function.md). 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: none yet.

Test: `tests/regressions/security/open_transaction_ignores_nested_function.py`.
