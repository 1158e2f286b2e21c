# A coordinator starts and serves TLS with a `server.key` that every user can read and write

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: operator action
- Promise: S5
- Expected: "A node refuses a key or password file that every user can access", as it does for `cluster.key` and `password`.
- Got: with mode 666, `cluster start coordinator-0` exits with 0 and the coordinator is up.
- Cause: src/cli/coordinator_role.cc:48 passes the path to OpenSSL without the mode check of src/cluster/secrets.cc:26.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the coordinator applies the same check of the mode to `private_key_file`.

Test: `tests/regressions/security/world_readable_server_key_is_accepted.py`.
