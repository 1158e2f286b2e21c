# GRANT and DROP miss a user's function whose signature is that of a built-in function without its default arguments

Found by a model-run comparison of the built-in signatures with those of PostgreSQL 15.

- Severity: needless failure
- Trigger: rare use
- Promise: Q1
- Expected: pg_terminate_backend(int) denotes the function in public, as in PostgreSQL 15, whose own has two parameters.
- Got: GRANT and REVOKE give 42883, and DROP FUNCTION IF EXISTS keeps the function. Also for pg_promote() and make_interval(). A qualified name works.
- Cause: default arguments of built-in functions are separate overloads, which IsHiddenByBuiltIn() in src/sql/catalog/routines.cc compares too.

Fix: `ResolveRoutine()` ignores those overloads for a name with a parameter list. It has a list of the six built-in functions with defaults. Calls are unchanged, so printed names stay qualified. No cost.

Test: `tests/regressions/routines/default_argument_of_built_in_hides_function.py`.
