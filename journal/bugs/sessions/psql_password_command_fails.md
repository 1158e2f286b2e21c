# psql's command for changing a password fails

Found by a model-run test of psql's commands.

- Severity: needless failure
- Trigger: plain use
- Promise: C1
- Expected: the new password works. The command sends only a SCRAM verifier, which ALTER USER accepts.
- Got: 0A000, configuration parameter "password_encryption" is not supported. libpq's PQencryptPasswordConn() fails in the same way.
- Cause: libpq first sends SHOW password_encryption, and src/sql/functions/missing_names.cc lists that parameter as unsupported.

Fix: the parameter exists, and accepts only `scram-sha-256`.

Test: `tests/regressions/sessions/psql_password_command_fails.py`.
