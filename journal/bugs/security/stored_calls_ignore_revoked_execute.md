# A revoked EXECUTE on an extension's function is not enforced in a policy, default, check, domain, index or trigger condition

Suspected by a model-labelled review, and confirmed by a model-run test. The test's docstring has the promise, the symptom and the cause.

Fix: `CheckCallPrivileges()` visits the bound statement and the stored expressions of its targets. A routine's simple expressions and the domains of its variables use it too.
`gen_random_uuid()` has grants under the name of pgcrypto's schema.

Cost: one more pass over each bound statement. The check is static, so it also fails a statement that writes no row, or none of the partition that has the check.
A stored `uuid_generate_v4()` is the built-in `gen_random_uuid()`, and stays unchecked. Inlined user-defined functions have [their own fix](inlined_function_ignores_revoked_execute.md).

Test: `tests/regressions/security/stored_calls_ignore_revoked_execute.py`.
