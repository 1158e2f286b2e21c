# A write needs no EXECUTE on a user's function in a check, an index or a generated column

Suspected by a model-labelled review of [the fix for extensions](stored_calls_ignore_revoked_execute.md), and confirmed by a model-run comparison with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Fix: `CheckCallPrivileges()` also checks each inlined routine, and the statement records it as it does the schema of an extension.
Cost: the check is static, so it also fails a statement that writes no row. Unless its role is a superuser, such a write gets 40001 if a `GRANT` or a comment changes the function before the commit.

Test: `tests/regressions/security/inlined_function_ignores_revoked_execute.py`.
