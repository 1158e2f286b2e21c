"""If the members have already stopped, as by systemd, `cluster down` exits with 0 although the archive needs a base backup.

Severity: loss
Trigger: plain use
Promise: "Once `cluster down` has exited with 0 on every host, `--latest` has every acknowledged commit" (docs/continuous-backup.md)
Expected: exit status 1, as when the command itself stops the members (the control).
Got: exit status 0 after add-group and SIGTERM to every node, and the restore fails. The same holds before the first base backup.
Cause: a member removes `upload-pending` once its log is uploaded, and StopArchivedCluster() (src/cli/archived_stop.cc) returns before
  CheckLogEndIsRestorable() if no member has that file.
Repeats: every run.
"""

import signal

import archive_support
import operator_support
import support


def reproduce(is_control):
    with archive_support.start_archived_cluster(drain_timeout_ms=15_000) as (cluster, location):
        # A base backup then takes several seconds, as that of a larger database does.
        cluster.apply_settings(archive_interval_ms=3000)
        cluster.run_command("add-group")
        operator_support.run_statements(cluster.urls[0], ["CREATE TABLE payments (id int PRIMARY KEY)", "INSERT INTO payments VALUES (1)"])
        if not is_control:
            for node in cluster.get_nodes():
                cluster.send_signal(node, signal.SIGTERM)
            assert support.wait_until(lambda: not any(node["pid"] for node in cluster.get_nodes()), timeout_s=60)
        if cluster.run_command("down", check=False).returncode != 0:
            return []
        try:
            with archive_support.start_restored_cluster(location, "--latest") as restored:
                outcome = operator_support.fetch_outcome(restored.urls[0], "SELECT id FROM payments")
        except RuntimeError as error:
            outcome = str(error)
    return [] if outcome == [(1,)] else [f"down exits with 0, but the restore gives {outcome}; expected [(1,)]"]


support.run_reproduction(reproduce)
