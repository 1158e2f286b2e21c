"""If a member of a remaining group is down, remove-group reduces rows that had three copies to two, and deletes the originals.

Severity: loss
Trigger: rare fault
Promise: G3, G10; docs/guarantees.md: if a second member loses its data, "Commits that only those two had are lost"
Expected: rows that were flushed on three members survive the loss of two disks, as they do without the resize.
Got: the remaining group stops with "the group has lost committed writes", and the removed group's directories have been deleted.
Cause: a target reported that it was ready for the switch once a majority of its members had the imported rows (datanode/group_resizer.cc, BuildReport).
Repeats: 1 of 1 runs; control 0 of 1.
"""

import resize_support
import storage_support
import support

ROW_COUNT = 10_000
RESIZE_TIMEOUT_S = 20


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        with support.connect(cluster.urls[0]) as connection:
            connection.execute(f"CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, {ROW_COUNT})")
        cluster.run_command("verify")
        stopped_name = cluster.get_nodes(group=0, state="standby")[0]["name"]
        storage_support.kill_node(cluster, stopped_name)
        with resize_support.run_in_background(cluster, "resize" if is_control else "remove-group") as process:
            support.wait_until(lambda: process.poll() is not None or "every member" in resize_support.get_progress(cluster), RESIZE_TIMEOUT_S)
            support.wait_until(lambda: process.poll() is not None, 3)
        print(resize_support.get_progress(cluster))
        for name in storage_support.DATA_MEMBERS:
            storage_support.kill_node(cluster, name, empties_directory=name != stopped_name)
        storage_support.start_stopped_nodes(cluster)
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM accounts")
        if result != (ROW_COUNT,):
            errors = storage_support.find_log_lines(cluster, stopped_name, "lost committed writes")
            return [f"the count gave {result!r}; expected {ROW_COUNT}; {errors[:1]}"]
        if not is_control:
            cluster.run_command("resize", "--groups", 1)
        cluster.run_command("verify")
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM accounts")
        return [] if result == (ROW_COUNT,) else [f"after the resize, the count gave {result!r}; expected {ROW_COUNT}"]


support.run_reproduction(reproduce)
