"""After add-group and remove-group, `cluster down` exits with 0 although no base backup follows them, and `--latest` fails.

Severity: loss
Trigger: rare use
Promise: "Once `cluster down` has exited with 0 on every host, `--latest` has every acknowledged commit" (docs/continuous-backup.md)
Expected: the command waits for a base backup, or exits with 1, as it does after add-group alone (the control).
Got: exit status 0. The restore fails: "a resize to 2 groups has switched the buckets, so base backup 1 does not restore this point".
Cause: HasCurrentBaseBackup() (src/archive/restore_plan.cc) compares only the group count, which is again that of the last base backup.
  CheckLogEndIsRestorable() (src/cli/archived_stop.cc) then omits PlanRestore().
Repeats: every run.
"""

import archive_support
import operator_support
import support


def reproduce(is_control):
    with archive_support.start_archived_cluster(drain_timeout_ms=15_000) as (cluster, location):
        # A base backup then takes several seconds, as that of a larger database does.
        cluster.apply_settings(archive_interval_ms=3000)
        operator_support.run_statements(cluster.urls[0], ["CREATE TABLE payments (id int PRIMARY KEY)"])
        cluster.run_command("add-group")
        if not is_control:
            cluster.run_command("remove-group")
        operator_support.run_statements(cluster.urls[0], ["INSERT INTO payments VALUES (1)"])
        if cluster.run_command("down", check=False).returncode != 0:
            return []
        try:
            with archive_support.start_restored_cluster(location, "--latest") as restored:
                outcome = operator_support.fetch_outcome(restored.urls[0], "SELECT id FROM payments")
        except RuntimeError as error:
            outcome = str(error)
    return [] if outcome == [(1,)] else [f"down exits with 0, but the restore gives {outcome}; expected [(1,)]"]


support.run_reproduction(reproduce)
