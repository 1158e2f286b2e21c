# A query can call internal functions by their quoted names

Found by a model that read the code.

- Severity: security
- Trigger: plain use
- Promise: Q1
- Expected: 42883, as in PostgreSQL.
- Got: `"(unwrap result)"` raises any SQLSTATE from a bytea, 08007 included.
- Cause: Internal functions share the registry with public ones, and the binder resolved every name.

Fix: The binder refuses a function name with a parenthesis, a space or a colon. The exception is `"sequence position"`, which the row of a sequence
calls and which checks the privilege.

Test: `tests/cluster/test_privileges.py`.
