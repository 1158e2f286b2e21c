# An open transaction reads other tenants' rows after a name in a policy's function has come to denote a stricter function or view

Found by a model-run tester of the fixes for policies, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/open_transaction_ignores_rebound_name.py`.
