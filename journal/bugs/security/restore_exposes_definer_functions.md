# While a further database is restored, each SECURITY DEFINER function runs as the superuser for any role, so a tenant reads all rows or becomes a superuser

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the restore first takes the schema `public` for the administrator and revokes its use, creates all schemas without owners, and sets their owners and grants last. It stops if a schema already exists. Setting each function's owner early would not suffice: a schema's owner could replace a table by one with a trigger. The command reorders the statements, so earlier backups are covered. Cost: after a failed restore, only superusers can use the database.

Test: `tests/regressions/security/restore_exposes_definer_functions.py`.
