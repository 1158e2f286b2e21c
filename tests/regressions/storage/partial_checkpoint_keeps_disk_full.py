"""A member whose disk was filled by a checkpoint download never starts again. Needs root.

Severity: hang
Trigger: ordinary fault
Promise: O14, O15
Expected: once the large table is dropped, the restarted member removes the partial download and
copies the now small store.
Got: every start exits with 53100, although only its obsolete files in `transfers` fill the disk.
Cause: src/replication/replicated_log.cc:402-407 removes `transfers` only after the store and the
log have opened, which both write.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import ctypes
import shutil

import operator_support
import storage_support
import support

MEMBER = "data-0-2"


def get_store_size(cluster):
    directory = storage_support.get_data_directory(cluster, "data-0-0") / "store"
    return int(operator_support.run_program("du", "-sb", directory, check=False).stdout.split()[0])


def reproduce(is_control):
    if ctypes.CDLL(None, use_errno=True).unshare(operator_support.CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    operator_support.run_program("mount", "--make-rprivate", "/")
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        for index in range(100):
            connection.execute("INSERT INTO documents VALUES (%s, %s)",
                               [index, storage_support.generate_text(1_000_000)])
        assert support.wait_until(lambda: get_store_size(cluster) > 60_000_000)
        storage_support.kill_node(cluster, MEMBER)
        directory = storage_support.get_data_directory(cluster, MEMBER)
        operator_support.run_program("mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", directory)
        try:
            cluster.run_command("start", MEMBER, check=False)
            assert support.wait_until(lambda: not storage_support.get_node(cluster, MEMBER)["pid"])
            connection.execute("DROP TABLE documents")
            assert support.wait_until(lambda: get_store_size(cluster) < 10_000_000, 60)
            if is_control:
                shutil.rmtree(directory / "transfers")
            if storage_support.supervise_until_recovered(cluster, 20):
                return []
            return [cluster.run_command("start", MEMBER, check=False).stderr.strip()]
        finally:
            operator_support.run_program("umount", "--lazy", directory)


support.run_reproduction(reproduce)
