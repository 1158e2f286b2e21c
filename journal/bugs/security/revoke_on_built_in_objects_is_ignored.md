# REVOKE ON ALL TABLES or ALL FUNCTIONS IN SCHEMA succeeds for the system catalog and for an extension's functions, but revokes nothing

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/revoke_on_built_in_objects_is_ignored.py`.
