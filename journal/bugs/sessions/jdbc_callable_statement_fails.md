# JDBC's CallableStatement cannot call a supported function: {? = call upper(?)} fails with 42883

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C1, Q1, Q2
- Expected: "EUR", as on PostgreSQL; or 0A000 with the feature's name.
- Got: 42883, function upper(void, character varying) does not exist.
- Cause: The driver sends its OUT parameter as an argument of type void, which PostgreSQL removes from a function call.
    src/sql/binder/bind_function.cc keeps it (a guess at the file).
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `BindArguments()` removes the parameters of type void, as PostgreSQL does.

Test: `tests/regressions/sessions/jdbc_callable_statement_fails.py`.
