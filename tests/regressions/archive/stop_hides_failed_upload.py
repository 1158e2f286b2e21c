"""A stop that cannot upload the end of its log exits with 0, and a stop of all nodes by SIGTERM omits the last commits.

Severity: loss
Trigger: ordinary fault
Promise: docs/continuous-backup.md, Stop a cluster
Expected: `cluster stop` and `cluster down` fail and name the archive if it is unreachable. After the next start and SIGTERM to every
    node, as from systemd, `--latest` has every row.
Got: both commands exit with 0, and the restored table lacks rows.
Cause: a node that stops does not wait for its last upload.
Repeats: every run.
"""

import re
import signal

import archive_support
import support


def reproduce(is_control):
    violations = []
    with archive_support.start_archived_cluster(drain_timeout_ms=4000) as (cluster, location):
        support.connect(cluster.urls[0]).execute("CREATE TABLE payments (id int PRIMARY KEY)")
        unreachable_location = location.with_suffix(".unreachable")
        if not is_control:
            location.rename(unreachable_location)
        support.connect(cluster.urls[0]).execute("INSERT INTO payments VALUES (1)")
        results = [cluster.run_command(*arguments, check=False) for arguments in (["stop", "data-0-1"], ["down"])]
        if not is_control:
            unreachable_location.rename(location)
        for result in results:
            if (result.returncode == 1 and "the archive may lack" in result.stderr) == is_control:
                violations.append(f"{result.args[2]} exits with {result.returncode}: {result.stderr!r}")
        if nodes := [node["name"] for node in cluster.get_nodes() if node["pid"]]:
            violations.append(f"{nodes} still run")

        # The groups have not yet compared the managers' history with the archive when they stop.
        path = cluster.directory / "cluster.toml"
        path.write_text(re.sub(r"(?m)^drain_timeout_ms.*", "drain_timeout_ms = 30000", path.read_text()))
        cluster.run_command("up")
        for command in ["down", "up"] * 3:
            cluster.run_command(command)

        # No upload follows the first one until the stop.
        cluster.apply_settings(archive_interval_ms=60_000)
        nodes = cluster.get_nodes()
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("INSERT INTO payments VALUES (2)")
        for node in nodes:
            cluster.send_signal(node, signal.SIGTERM)
        assert support.wait_until(lambda: not any(node["pid"] for node in cluster.get_nodes()), timeout_s=60)
        with archive_support.start_restored_cluster(location, "--latest") as restored:
            table = support.fetch_value(support.connect(restored.urls[0]), "SELECT to_regclass('payments')")
            rows = table and support.connect(restored.urls[0]).execute("SELECT id FROM payments ORDER BY id").fetchall()
    return violations + ([] if rows == [(1,), (2,)] else [f"the restored table has {rows}, expected [(1,), (2,)]"])


support.run_reproduction(reproduce)
