# An open transaction reads other tenants' rows after its role has lost the membership that a policy names, or a policy has been tightened

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/open_transaction_ignores_row_policy.py`.
