"""The primary returns to member 0 while its store is known to be damaged, which aborts open transactions, and a read there stops the node. Needs root.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare fault
Promise: O10: a primary returns to a member that "has been healthy for 30 to 40 s". O35: "a damaged primary hands over" (docs/operations.md).
Expected: member 0 stays a standby until it is repaired. Here the repair waits for room, as documented; that of a large store also takes over 40 s.
Got: the primary logs "the preferred member is healthy again", and hands over to member 0, whose replication_is_damaged is 1.
Cause: Raft::UpdatePlacement() (src/replication/raft_placement.cc:26-33) ignores progress.store_health. So does AttemptTransfer() (raft_primary.cc:255-265), which chooses the
successor at SIGTERM and for a slow primary. The damaged member gives the role back at its next maintenance, up to 200 ms later. A read that meets the damage
until then stops it, and its next start moves its store aside.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import ctypes
import tempfile
import time

import operator_support
import storage_support
import support

DAMAGED_MEMBER = "data-0-0"
HOSTS = storage_support.DATA_HOSTS


def count_elections(cluster):
    return len(storage_support.find_log_lines(cluster, DAMAGED_MEMBER, "is the primary of term"))


def check_placement(cluster, is_control):
    connection = support.connect(cluster.run_command("url").stdout.split()[0])
    connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
    connection.execute("INSERT INTO entries SELECT generate_series(1, 20000), repeat('x', 200)")
    connection.execute("VACUUM FULL entries")
    directory = storage_support.get_data_directory(cluster, DAMAGED_MEMBER)
    if not is_control:
        storage_support.flip_bit(max((directory / "store" / "current").glob("*.sst"), key=lambda path: path.stat().st_size), 100)
        if not storage_support.wait_for_state(cluster, DAMAGED_MEMBER, ["standby"]):
            return [f"{DAMAGED_MEMBER} has not handed over within 30 s of the damage"]
    election_count = count_elections(cluster)
    time.sleep(50)
    if count_elections(cluster) == election_count:
        return []
    is_damaged = storage_support.get_metric(storage_support.get_node(cluster, DAMAGED_MEMBER), "snapshard_replication_is_damaged")
    lines = [line for name in storage_support.DATA_MEMBERS for line in storage_support.find_log_lines(cluster, name, "hands over")]
    return [f"{DAMAGED_MEMBER} became the primary again with replication_is_damaged {is_damaged}: {sorted(lines)}"] if is_damaged else []


def reproduce(is_control):
    support.require_root()
    if ctypes.CDLL(None, use_errno=True).unshare(operator_support.CLONE_NEWNS | storage_support.CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS | CLONE_NEWNET) failed")
    operator_support.run_program("mount", "--make-rprivate", "/")
    operator_support.run_program("ip", "link", "set", "lo", "up")
    for host in HOSTS:
        operator_support.run_program("ip", "address", "add", f"{host}/32", "dev", "lo")
    with tempfile.TemporaryDirectory(prefix="snapshard-", dir=support.arguments.parent_directory, ignore_cleanup_errors=True) as parent:
        cluster = support.Cluster(f"{parent}/cluster", support.arguments.binary)
        cluster.run_command("init", "--groups", 1, "--coordinators", 1, "--event-loops", 1, "--port", support.arguments.port, "--hosts", ",".join(HOSTS))
        path = cluster.directory / "cluster.toml"
        path.write_text("scrub_interval_s = 1\n" + "".join(line for line in path.read_text().splitlines(keepends=True) if not line.startswith("scrub_interval_s")))
        directory = storage_support.get_data_directory(cluster, DAMAGED_MEMBER)
        directory.mkdir(parents=True)
        # A repair needs 256 MiB of free space.
        operator_support.run_program("mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", directory)
        try:
            for host in HOSTS:
                cluster.run_command("up", "--host", host, "--create")
            cluster.run_command("wait", "--all")
            if storage_support.get_node(cluster, DAMAGED_MEMBER)["state"] != "primary":
                cluster.run_command("switchover", DAMAGED_MEMBER)
            return check_placement(cluster, is_control)
        finally:
            cluster.kill_all_nodes()
            operator_support.run_program("umount", "--lazy", directory)


support.run_reproduction(reproduce)
