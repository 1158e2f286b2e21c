# A restore that fails between the key and the certificate cannot be repeated

Found by a model-run tester, who restored an archive to a volume that was too small, enlarged it, and repeated the command. The test's docstring has the promise and the symptom.

Cause: `GenerateSecrets()` writes `server.key`, and then `server.crt`. If the second write fails, the next run takes the key for one that the operator has supplied without its certificate, and refuses it.
By reading, `cluster up` and `cluster init` do the same. No data is at risk, and the command succeeds once `server.key` is deleted.

Fix: none yet. Generating both under temporary names would let a repetition recognize its own key.

Test: `tests/regressions/commands/interrupted_creation_leaves_key_without_certificate.py`, which fails the write with `RLIMIT_FSIZE`.
