# `snapshard backup` logs in as the superuser through a TLS proxy with another certificate, and the proxy reads every row; libpq's login with the same URL fails

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: rare fault
- Promise: S1
- Expected: with `sslmode=require`, which `cluster url` prints, channel binding fails the login, as it does for libpq.
- Got: the backup exits with 0, and the proxy has seen a row in plain text.
- Cause: src/pgclient/connector.cc:91 always selects SCRAM-SHA-256, never SCRAM-SHA-256-PLUS, and line 74 verifies no certificate without `sslrootcert`.
Line 82 also accepts AuthenticationOk without any exchange. `restore`, `bench` and `cluster verify` share this code; `verify` has no option for a root certificate.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the client uses SCRAM-SHA-256-PLUS over TLS, and reports a missing offer to the server, as libpq does. The URL also takes libpq's
`channel_binding`. As in libpq, only `require` or `sslrootcert` refuses a false server that asks for no password. tests/cluster/test_security.py
covers the parameter.

Test: `tests/regressions/security/backup_login_lacks_channel_binding.py`.
