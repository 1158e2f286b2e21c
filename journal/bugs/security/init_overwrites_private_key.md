# `cluster init` overwrites the operator's `server.key` if `server.crt` is not there yet

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: O2 (docs/operations.md, Security: own certificates go into the directory before `init`)
- Expected: `init` keeps the key, or refuses the directory and names the missing certificate.
- Got: it exits with 0, and the key is replaced without a message.
- Cause: src/cluster/secrets.cc:43 checks only whether the certificate exists.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `init` and `up` refuse a key without a certificate, and name both files.

Test: `tests/regressions/security/init_overwrites_private_key.py`.
