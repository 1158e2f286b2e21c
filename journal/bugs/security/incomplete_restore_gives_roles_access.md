# An incomplete restore lets a role run code as the administrator, or gives a dropped role its attributes

Found by a model's reading of the code, during the fix of `security/restore_exposes_definer_functions`. The test's docstring has the symptom and the cause.

Fix: see `journal/bugs/security/restore_exposes_definer_functions.md`.

Test: `tests/regressions/security/incomplete_restore_gives_roles_access.py`.
