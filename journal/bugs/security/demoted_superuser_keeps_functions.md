# After NOSUPERUSER or DROP ROLE, the role's open transaction still terminates other sessions, and reads their queries and all password verifiers

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/demoted_superuser_keeps_functions.py`.
