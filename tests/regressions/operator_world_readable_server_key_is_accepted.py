"""A coordinator starts and serves TLS with a `server.key` that every user can read and write.

Open: see the known issues in README.md.
Severity: security
Trigger: operator action
Promise: S5
Expected: "A node refuses a key or password file that every user can access", as it does for `cluster.key` and `password`.
Got: with mode 666, `cluster start coordinator-0` exits with 0 and the coordinator is up.
Cause: src/cli/coordinator_role.cc:48 passes the path to OpenSSL without the mode check of src/cluster/secrets.cc:26.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        cluster.run_command("stop", "coordinator-0")
        file_name = "password" if is_control else "server.key"
        for directory in (cluster.directory.parent, cluster.directory):
            directory.chmod(0o755)
        (cluster.directory / file_name).chmod(0o666)
        cluster.run_command("start", "coordinator-0", check=False)
        return [f"coordinator-0 runs with {file_name} of mode 666"] if cluster.get_nodes(name="coordinator-0", state="up") else []


support.run_reproduction(reproduce)
