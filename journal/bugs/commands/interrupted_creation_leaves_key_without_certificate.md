# A restore that fails between the key and the certificate cannot be repeated

Found by a model-run tester, who restored an archive to a volume that was too small, enlarged it, and repeated the command. The test's docstring has the promise and the symptom.

Cause: `GenerateSecrets()` writes `server.key`, and then `server.crt`. If the second write fails, the next run takes the key for one that the operator has supplied without its certificate, and refuses it.
By reading, `cluster up` and `cluster init` do the same. No data is at risk, and the command succeeds once `server.key` is deleted.

Fix: the key is written as `server.key.pending`, and renamed once the certificate exists. A repetition generates both again, or completes the rename. It costs one more sync of the directory.

Remaining: a first `cluster up` creates its data directories before the secrets and `cluster.toml`. After a failure there, its repetition refuses them for their `cluster_id` until `data` is deleted.
That refusal also protects a cluster whose `cluster.toml` is lost, and the command cannot tell the two apart.

Test: `tests/regressions/commands/interrupted_creation_leaves_key_without_certificate.py`, which fails the write with `RLIMIT_FSIZE`.
