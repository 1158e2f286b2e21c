"""If two members lose their data, and one returns with a copy from a time when the third was no voter, they elect a primary without the third.

Open: see docs/known-issues.md.
Severity: long wait
Trigger: three faults (--control starts both with empty directories)
Promise: G3; operations.md of 0.5.0: "Two members of a group lose their data: The third holds it, and the others copy from it".
Expected: the two wait for the third, and the group serves all commits.
Got: their primary exits with XX001, and the third can fail a check when it gets that primary's entries.
Cause: the most current log among the two names the awaited voters (src/replication/raft_voters.cc), and it is older than the third's return.
"""

import shutil

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, voter_removal_delay_s=1) as cluster:
        cluster.run_command("wait", "--all")
        storage_support.kill_node(cluster, "data-0-2")
        assert support.wait_until(lambda: any(storage_support.find_log_lines(cluster, f"data-0-{index}", "is no voter") for index in (0, 1)))
        assert storage_support.run_with_retries(cluster.urls[0], "CREATE TABLE entries (id int PRIMARY KEY)", 60) == ()
        assert storage_support.run_with_retries(cluster.urls[0], "INSERT INTO entries VALUES (1) ON CONFLICT DO NOTHING", 60) == ()
        directory = storage_support.get_data_directory(cluster, "data-0-1")
        storage_support.kill_node(cluster, "data-0-1")
        shutil.copytree(directory, directory.with_suffix(".old"))
        for name in ("data-0-1", "data-0-2"):
            cluster.run_command("start", name)
        cluster.run_command("wait", "--all")
        # The third is then the primary, so it has the next commit.
        assert support.wait_until(lambda: cluster.run_command("switchover", "data-0-2", check=False).returncode == 0, 60)
        assert support.wait_until(lambda: storage_support.run_with_retries(cluster.urls[0], "INSERT INTO entries VALUES (2) ON CONFLICT DO NOTHING") == ())

        storage_support.kill_node(cluster, "data-0-2")
        for name in ("data-0-0", "data-0-1"):
            storage_support.kill_node(cluster, name, empties_directory=True)
        if not is_control:
            directory.with_suffix(".old").rename(directory)
        for name in ("data-0-0", "data-0-1"):
            cluster.run_command("start", name, check=False)

        def find_stops():
            return [line for index in (0, 1) for line in storage_support.find_log_lines(cluster, f"data-0-{index}", "has lost committed writes")]

        if support.wait_until(find_stops, 8):
            return [f"the two have elected a primary without data-0-2: {find_stops()[0]}"]
        cluster.run_command("start", "data-0-2")
        outcome = storage_support.run_with_retries(cluster.urls[0], "SELECT array_agg(id ORDER BY id) FROM entries", 60)
        return [] if outcome == ([1, 2],) else [f"the query gave {outcome}, expected the IDs 1 and 2"]


support.run_reproduction(reproduce)
