"""Shared code of the reproductions in which remove-group fills a volume."""

import ctypes
import shutil

import operator_support
import resize_support
import storage_support
import support

ROW_COUNT = 1500
ROW_SIZE = 100_000
ROWS_PER_SECOND = 100


def move_to_volume(cluster, name, volume):
    storage_support.kill_node(cluster, name)
    (volume / name).mkdir(mode=0o700)
    operator_support.run_program("mount", "--bind", volume / name, storage_support.get_data_directory(cluster, name))
    cluster.run_command("start", name)
    cluster.run_command("wait", "--all")


def check_resize(cluster, volume, free_size_factor, is_control):
    connection = support.connect(cluster.urls[0])
    connection.execute("CREATE TABLE tenants (id int PRIMARY KEY, note text); INSERT INTO tenants SELECT generate_series(1, 100)")
    connection.execute("CREATE TABLE documents (tenant_id int, id int, body text, PRIMARY KEY (tenant_id, id))")
    staying_id, moving_id = (storage_support.list_shard_ids(connection, "tenants", group)[0] for group in (0, 1))
    for index in range(ROW_COUNT):
        connection.execute("INSERT INTO documents VALUES (%s, %s, %s)", [moving_id, index, storage_support.generate_text(ROW_SIZE)])
    if not is_control:
        operator_support.run_program("mount", "-o", f"remount,size={int(shutil.disk_usage(volume).used + free_size_factor * ROW_COUNT * ROW_SIZE)}", volume)

    def find_errors():
        return [line for name in storage_support.DATA_MEMBERS for line in storage_support.find_log_lines(cluster, name, "stopping: 53100")]

    with resize_support.run_in_background(cluster, "remove-group", "--max-rows-per-second", ROWS_PER_SECOND) as process:
        support.wait_until(lambda: process.poll() is not None or find_errors() or "free disk space" in resize_support.get_progress(cluster), 90)
        support.wait_until(find_errors, 3)
        print(resize_support.get_progress(cluster))
        if errors := find_errors():
            return errors
        connection.execute("UPDATE tenants SET note = 'changed' WHERE id = %s", [staying_id])
        operator_support.run_program("mount", "-o", "remount,size=3g", volume)
        if process.wait(120) != 0:
            return [f"remove-group has failed: {process.stderr.read()}"]
    row_count = support.fetch_value(connection, "SELECT count(*) FROM documents")
    return [] if row_count == ROW_COUNT else [f"documents has {row_count} rows; expected {ROW_COUNT}"]


def check_shared_volume(free_size_factor, is_control, includes_primary):
    support.require_root()
    if ctypes.CDLL(None, use_errno=True).unshare(operator_support.CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    operator_support.run_program("mount", "--make-rprivate", "/")
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1, store_flush_mb=1) as cluster:
        volume = cluster.directory / "volume"
        volume.mkdir()
        operator_support.run_program("mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", volume)
        cluster.run_command("wait", "--all")
        names = storage_support.DATA_MEMBERS if includes_primary else [node["name"] for node in cluster.get_nodes(role="data", group=0, state="standby")]
        try:
            for name in names:
                move_to_volume(cluster, name, volume)
            return check_resize(cluster, volume, free_size_factor, is_control)
        finally:
            for directory in [*(storage_support.get_data_directory(cluster, name) for name in names), volume]:
                operator_support.run_program("umount", "--lazy", directory, check=False)
