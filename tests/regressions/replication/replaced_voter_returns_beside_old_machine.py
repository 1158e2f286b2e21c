"""If one of two voters was replaced, and later returns while the other has an old disk and an old configuration, the two form a second group.

Severity: data loss
Trigger: four faults (--control confirms the replacement, and gives the other voter the new configuration)
Promise: P1
Expected: replace-member refuses, and the group keeps its commits. A replaced member is never elected, and helps to elect nobody.
Got: the two elect a primary that lacks the commits since the replacement.
Cause: with two voters, a restarted member awaits only the other one (src/replication/raft_voters.cc), and neither knows of the replacement.
"""

import shutil

import storage_support
import support


def check_return_of_old_machine(cluster, directory):
    """The same faults after a refusal."""
    cluster.kill_all_nodes()
    shutil.rmtree(storage_support.get_data_directory(cluster, "manager-1"))
    directory.with_suffix(".old").rename(directory)
    for node in cluster.get_nodes():
        if node["name"] != "manager-2":
            cluster.run_command("start", node["name"])
    outcome = storage_support.run_with_retries(cluster.urls[0], "INSERT INTO entries VALUES (1) ON CONFLICT DO NOTHING", 60)
    return [] if outcome == () else [f"the INSERT into the committed table gave {outcome}"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, voter_removal_delay_s=1) as cluster:
        cluster.run_command("wait", "--all")
        storage_support.kill_node(cluster, "manager-2")
        assert support.wait_until(lambda: any(storage_support.find_log_lines(cluster, f"manager-{index}", "is no voter") for index in (0, 1)))
        assert storage_support.run_with_retries(cluster.urls[0], "CREATE TABLE entries (id int PRIMARY KEY)", 60) == ()
        config_file, directory = cluster.directory / "cluster.toml", storage_support.get_data_directory(cluster, "manager-0")
        old_config = config_file.read_text()
        storage_support.kill_node(cluster, "manager-0")
        directory.rename(directory.with_suffix(".old"))
        options = ["--old-data-destroyed"] if is_control else ["--timeout", 0]
        result = cluster.run_command("replace-member", "manager-0", "--host", "127.0.0.1", *options, check=is_control)
        if result.returncode != 0:
            assert "one of only two voters" in result.stderr, result.stderr
            return check_return_of_old_machine(cluster, directory)
        cluster.run_command("start", "manager-0")
        assert storage_support.run_with_retries(cluster.urls[0], "INSERT INTO entries VALUES (1) ON CONFLICT DO NOTHING", 60) == ()

        cluster.kill_all_nodes()
        new_config = config_file.read_text()
        for name in ("manager-0", "manager-1"):
            shutil.rmtree(storage_support.get_data_directory(cluster, name))
        directory.with_suffix(".old").rename(directory)
        try:
            config_file.write_text(new_config if is_control else old_config)
            cluster.run_command("start", "manager-1")
            config_file.write_text(old_config)
            cluster.run_command("start", "manager-0", check=False)
            has_primary = support.wait_until(lambda: cluster.get_nodes(state="primary"), 10)
        finally:
            cluster.kill_all_nodes()
        return ["the replaced manager-0 and the emptied manager-1 have elected a primary"] if has_primary else []


support.run_reproduction(reproduce)
