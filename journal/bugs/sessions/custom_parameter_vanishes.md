# A custom parameter becomes undefined again after SET LOCAL ends, after ROLLBACK and after RESET ALL, so current_setting() fails

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C11
- Expected: As in PostgreSQL, a custom parameter that the session has once set stays defined, and reads as the empty string.
- Got: 42704, unrecognized configuration parameter.
- Cause: src/coordinator/session/variables/variables.cc:137-151. The name exists only in the copy of VariableValues that
    ResetAll() and EndTransaction() discard.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `SessionVariables` keeps the names outside the transactional state: up to 1,000 names of up to 256 bytes.
`tests/sql/cases/session_variables.sql` has further cases.

Test: `tests/regressions/sessions/custom_parameter_vanishes.py`.
