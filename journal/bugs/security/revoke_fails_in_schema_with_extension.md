# REVOKE ON ALL FUNCTIONS gives 0A000 in a schema with an extension

Found in a model-run review of 3c694058, the fix of [the ignored REVOKE](revoke_on_built_in_objects_is_ignored.md). It failed a usual hardening script that 3f5e11b6 accepted.

Cause: an extension's functions had no stored grants.

Fix: from cluster version 5 on, the extension's schema stores them by function name (`function_grants`), and the binder checks them for the caller. A backup names each function, because two
extensions of one schema can have different grants, so `GRANT ... ON FUNCTION` accepts such a name too. Below version 5 the `REVOKE` still gives 0A000.

Limits: a grant covers all overloads of a name. Stored defaults, checks and index expressions are not checked again at a write. `pg_dump` omits these grants, because `pg_proc` lacks the functions.

Test: `tests/regressions/security/revoke_fails_in_schema_with_extension.py`.
