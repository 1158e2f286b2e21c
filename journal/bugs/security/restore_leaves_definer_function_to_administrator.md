# A role makes a restore omit the owner of its SECURITY DEFINER function, which then runs as the administrator

Found by a model's reading of the code, during the fix of `restore_exposes_definer_functions`. The test's docstring has the symptom and the cause.

Fix: a restoring session prefers the routine with exactly the listed input types, which also covers earlier backups. A restore that cannot set the owner of an existing
routine or view, or revoke a routine's EXECUTE, stops while its schemas are still inaccessible. No cost.

Test: `tests/regressions/security/restore_leaves_definer_function_to_administrator.py`.
