"""In a restored cluster, a member with an empty directory never rejoins a group that was restored from its log alone.

Severity: hang
Trigger: ordinary fault
Promise: operations.md, Failures: a member that has lost its directory copies the state of its group.
Expected: `cluster wait --all` succeeds, as it does for a group that was restored from a checkpoint.
Got: the member never catches up, so the group keeps two copies.
Cause: WriteLog() (archive/member_restore.cc) gives the log the base {cut.term, 0} if the replay has flushed nothing. An empty log has
    the base {0, 0}, so the member rejects each append. The primary offers no checkpoint, because its log starts at index 1.
"""

import shutil
import signal
import time

import archive_support
import operator_support
import support


def reproduce(is_control):
    with archive_support.start_archived_cluster(group_count=1) as (source, location):
        operator_support.run_statements(
            source.urls[0], ["CREATE TABLE entries (id int PRIMARY KEY)", "INSERT INTO entries SELECT generate_series(1, 1000)"])
        # The outage ensures that the added group archives no checkpoint before the switch.
        unreachable_location = location.rename(location.with_suffix(".unreachable"))
        source.run_command("add-group")
        target_time = archive_support.get_current_time()
        time.sleep(1)
        unreachable_location.rename(location)
        archive_support.run_archive_command("backup", location)
        with archive_support.start_restored_cluster(location, "--time", target_time) as restored:
            restored.run_command("wait", "--all")
            member = next(node for node in restored.get_nodes(role="data", group=0 if is_control else 1) if node["state"] != "primary")
            restored.send_signal(member, signal.SIGKILL)
            assert support.wait_until(lambda: restored.get_nodes(name=member["name"], state="down"))
            shutil.rmtree(member["data_dir"])
            restored.run_command("up")
            result = restored.run_command("wait", "--all", "--timeout", 40, check=False)
            return [f"{member['name']} has not rejoined after 40 s: {result.stderr.strip()}"] if result.returncode != 0 else []


support.run_reproduction(reproduce)
