# After REVOKE SELECT, the role's open transaction still reads the table if the query is in a DO block or a function

Found at 3f5e11b6 by the model-run tests of the area `memory` (security, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/revoke_ignored_within_functions.py`.
