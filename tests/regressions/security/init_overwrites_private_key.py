"""`cluster init` overwrites the operator's `server.key` if `server.crt` is not there yet.

Severity: promise
Trigger: operator action
Promise: O2 (docs/operations.md, Security: own certificates go into the directory before `init`)
Expected: `init` keeps the key, or refuses the directory and names the missing certificate.
Got: it exits with 0, and the key is replaced without a message.
Cause: src/cluster/secrets.cc:43 checks only whether the certificate exists.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import tempfile

import support

INIT_OPTIONS = ["--hosts", "127.0.0.1,127.0.0.2,127.0.0.3"]


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as directory:
        cluster = support.Cluster(directory, support.arguments.binary)
        cluster.run_command("init", *INIT_OPTIONS, "--port", support.arguments.port)
        (cluster.directory / "cluster.toml").unlink()
        if not is_control:
            (cluster.directory / "server.crt").rename(cluster.directory / "server.pem")
        key_path = cluster.directory / "server.key"
        expected_key = key_path.read_bytes()
        cluster.run_command("init", *INIT_OPTIONS, "--port", support.arguments.port, check=False)
        return [] if key_path.read_bytes() == expected_key else ["server.key was overwritten"]


support.run_reproduction(reproduce)
