# After its membership has been revoked, a role's open transaction still reads a table's values, from the errors of an upsert or a constraint

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/revoked_role_reads_through_write_errors.py`.
