# REVOKE on built-in objects succeeds without an effect

Found by a model-run tester, on 3f5e11b6. After `REVOKE ALL ON ALL FUNCTIONS` or `ALL TABLES IN SCHEMA`, a tenant still called `crypt()` and read `pg_proc`. It
also called an extension's function without `USAGE` on its schema.

Cause: these objects have no stored grants, so the statement skipped them, and the lookup of such a function checked no privilege.

Fix: such a `REVOKE` from `PUBLIC` gives 0A000, and a call needs `USAGE` on the extension's schema. Grants on single built-in functions remain unsupported.
That broke scripts that revoke all functions of a schema with such an extension, so [those functions now have grants](revoke_fails_in_schema_with_extension.md).

Test: `tests/regressions/security/revoke_on_built_in_objects_is_ignored.py`.
