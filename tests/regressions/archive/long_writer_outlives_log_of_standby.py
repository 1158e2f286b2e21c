"""A writer that stays open until its spills have expired from the archive stops a standby that has never lagged.

Severity: promise
Trigger: a transaction that is older than archive_retention_s, and a restart of the standby's coordinator or over 2 MiB of spills on a group
Promise: R11, R13.
Expected: the standby follows after its restart, and pg_promote() applies the writer's rows.
Got: the standby reports a gap for good, and pg_promote() fails with 55000.
Cause: the group's restart index stays before the writer's first spill, and the source's expiry deletes that part of the log.
Open: the follower keeps no copy of an open writer's spills.
"""

import signal
import time

import archive_support
import operator_support
import support

ROW_COUNT = 30_000


def reproduce(is_control):
    settings = {"archive_interval_ms": 100, "archive_backup_interval_s": 120, "archive_retention_s": 1}
    with (archive_support.start_archived_cluster(**settings) as (source, location),
          archive_support.start_restored_cluster(location, "--latest", "--standby") as standby):
        source_id = archive_support.get_cluster_id(source)
        writer, connection = support.connect(source.urls[0]), support.connect(source.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE markers (id int PRIMARY KEY)")

        def wait_for_standby(marker_id):
            connection.execute("INSERT INTO markers VALUES (%s)", [marker_id])
            query = f"SELECT id FROM markers WHERE id = {marker_id}"
            return support.wait_until(lambda: operator_support.fetch_outcome(standby.urls[0], query) == [(marker_id,)])

        writer.execute("BEGIN")
        writer.execute(f"INSERT INTO payments SELECT generate_series(1, {ROW_COUNT})")
        if is_control:
            writer.execute("COMMIT; BEGIN")
        assert wait_for_standby(1), "the standby does not follow"
        last_object = max(location.glob(f"{source_id}/data-0/log/*"))
        # A checkpoint can start before recent commits, and the follower stores the managers' state only every 10 s.
        for marker_id in range(2, 8):
            time.sleep(6)
            assert wait_for_standby(marker_id), "the standby does not follow"
            if marker_id == 3:
                archive_support.run_archive_command("backup", location, "--cluster-id", source_id)
        assert support.wait_until(lambda: not last_object.exists(), 30), "no log has expired"
        for node in standby.get_nodes(role="coordinator"):
            standby.send_signal(node, signal.SIGKILL)
        support.wait_until(lambda: not any(node["pid"] for node in standby.get_nodes(role="coordinator")))
        standby.run_command("up")
        writer.execute("COMMIT")
        source.run_command("down")
        for query, expected in (("SELECT pg_promote()", [(True,)]), ("SELECT count(*) FROM payments", [(ROW_COUNT,)])):
            outcome = operator_support.fetch_outcome(standby.urls[0], query)
            if outcome != expected:
                log_lines = [line for path in standby.directory.glob("logs/coordinator-*.log") for line in path.read_text().splitlines()
                             if "cannot follow" in line]
                return [f"{query} gives {outcome}; expected {expected}; the log has {log_lines[-1:]}"]
        return []


support.run_reproduction(reproduce)
