"""A backup exits with 0 although COPY FROM refuses one of its rows.

Severity: loss
Trigger: plain use
Promise: O17, O19
Expected: the backup is complete, names the row, and exits with 1.
Got: it exits with 0, and the restore omits the row, whose text exceeds 256 MiB.
Cause: a backup checked its statements, but not its rows.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        element_count = 10 if is_control else 17000
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE t (id int PRIMARY KEY, rates numeric[])",
            "INSERT INTO t VALUES (1, '{1}'), (3, '{3}')",
            f"INSERT INTO t SELECT 2, array_agg(1e-16383) FROM generate_series(1, {element_count})"])
        directory = cluster.directory.parent / "backup"
        result = operator_support.run_backup_tool("backup", cluster, directory)
        assert (directory / "SHA256SUMS").exists(), result.stderr
        is_reported = result.returncode == 1 and "public.t (id, rates), in line 2" in result.stderr
        return [f"the backup exited with {result.returncode}"] if is_reported == is_control else []


support.run_reproduction(reproduce)
