# libpq cannot log in with a password that SASLprep changes

Found by a model that read the code.

- Severity: promise
- Trigger: plain use
- Promise: C1
- Expected: A role logs in with a password that contains U+00A0.
- Got: 28P01.
- Cause: The verifier was computed from the bytes of the password, and libpq normalizes them first.

Fix: `NormalizePassword()` applies SASLprep in the server and in the project's client. Its tables are generated from Python's standard library when
the build is configured. Stored verifiers are unchanged, so such a password must be set again. 2,500 random passwords logged in through libpq 15 in
one run.

Test: `test_passwords_are_normalized_as_libpq_does` in `tests/cluster/test_security.py`.
