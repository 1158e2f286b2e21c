"""`cluster verify` aborts with an uncaught exception on a host whose cluster.toml lacks a group that has been added.

Open: see the known issues in README.md.
Severity: crash
Trigger: rare use
Promise: O3
Expected: exit status 1 and the reason, as `remove-group` prints it there: cluster.toml has 1 group, but 2 have buckets.
Got: "terminate called after throwing an instance of 'std::out_of_range'", and SIGABRT.
Cause: verify/verify.cc:148 takes the number of groups from the manager's layout, and looks their members up with Config::nodes.at().
Repeats: 3 of 3 runs; control 0 of 2.
"""

import shutil

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("CREATE TABLE items AS SELECT generate_series(1, 100) AS id")
        other_host = support.Cluster(cluster.directory.parent / "other_host", cluster.binary)
        shutil.copytree(cluster.directory, other_host.directory, ignore=shutil.ignore_patterns("data", "logs"))
        cluster.run_command("add-group")
        if is_control:
            shutil.copy(cluster.directory / "cluster.toml", other_host.directory)
        result = other_host.run_command("verify", check=False)
        has_reason = result.returncode == 1 and "group" in result.stderr
        if has_reason or (result.returncode == 0 and "on 6 replicas" in result.stdout):
            return []
        return [f"verify exited with {result.returncode}: {result.stderr.strip()[:120]}"]


support.run_reproduction(reproduce)
