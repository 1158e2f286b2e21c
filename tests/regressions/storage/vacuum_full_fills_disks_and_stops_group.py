"""VACUUM FULL of a small table fills disks that had 35% free, and stops one member after another until the group is down. Needs root.

Open: see the known issues in README.md.
Severity: crash
Trigger: rare use
Promise: docs/applications.md, Erasing deleted data: "Nothing else is blocked". P5. No document names a need for free space.
Expected: VACUUM FULL completes, waits with a notice, or fails with 53100. No node exits, and writes continue, as they do without it.
Got: the primary exits with 53100. Its successor starts the same rewrite and exits too, so the group has no primary. The owner of any table can do this.
Cause: EraseObsoleteEntries() (src/storage/rocksdb_erasure.cc:49-59) compacts the whole store without a check of the free space. That needs a second copy of up to
max_compaction_bytes (1.6 GB) or all of level 0, for each member of the host at the same time. RocksDB keeps the failed output for 1 s, in which the next log segment
or write-back fails, which stops the node. Eraser::RunErasure() (eraser.cc:77) retries, and the statement starts it on each new primary.
A repair and a resize check for room ("a full volume stops each node that writes to it", seeding.cc:13).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import ctypes
import shutil
import time

import operator_support
import storage_support
import support

USED_FRACTION = 0.65
LOAD_DURATION_S = 45


def mount_volume(cluster, name):
    storage_support.kill_node(cluster, name)
    operator_support.run_program("mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "tmpfs", storage_support.get_data_directory(cluster, name))
    cluster.run_command("start", name)
    cluster.run_command("wait", "--all")


def check_vacuum(cluster, is_control):
    url = cluster.urls[0]
    connection = support.connect(url)
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    connection.execute("CREATE TABLE cards (id int PRIMARY KEY, note text)")
    connection.execute("INSERT INTO cards VALUES (1, '')")
    for index in range(200):
        connection.execute("INSERT INTO documents VALUES (%s, %s)", [index, storage_support.generate_text(1_000_000)])
    # The erasure also compacts all files of the load, so no later compaction is due.
    connection.execute("VACUUM FULL cards")
    for name in storage_support.DATA_MEMBERS:
        directory = storage_support.get_data_directory(cluster, name)
        operator_support.run_program("mount", "-o", f"remount,size={int(shutil.disk_usage(directory).used / USED_FRACTION)}", directory)
    storage_support.start_statement(url, "VACUUM cards" if is_control else "VACUUM FULL cards")
    deadline = time.monotonic() + LOAD_DURATION_S
    while time.monotonic() < deadline:
        result = storage_support.run_with_retries(url, "UPDATE cards SET note = repeat(md5(random()::text), 3000)", timeout_s=10)
        if result != ():
            return [f"a write has failed for 10 s: {result}"]
        time.sleep(0.01)
    return []


def reproduce(is_control):
    support.require_root()
    if ctypes.CDLL(None, use_errno=True).unshare(operator_support.CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    operator_support.run_program("mount", "--make-rprivate", "/")
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, store_flush_mb=1) as cluster:
        try:
            for name in storage_support.DATA_MEMBERS:
                mount_volume(cluster, name)
            violations = check_vacuum(cluster, is_control)
            return violations + [line for name in storage_support.DATA_MEMBERS for line in storage_support.find_log_lines(cluster, name, "stopping: 53100")]
        finally:
            for name in storage_support.DATA_MEMBERS:
                operator_support.run_program("umount", "--lazy", storage_support.get_data_directory(cluster, name), check=False)


support.run_reproduction(reproduce)
