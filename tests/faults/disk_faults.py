"""Members that return with wrong files, and disks that fail under a running member."""

import contextlib
import os
import shutil
import signal
import time

import psycopg

from hosts import run_command
from testbed import MANAGER


def empty_directory(directory):
    run_command("find", directory, "-mindepth", 1, "-delete")


def return_as_primary(injection):
    """Starts the member and makes it the primary, so that clients read what it has."""
    injection.testbed.start(injection.nodes)
    injection.testbed.wait_until_recovered()
    for node in injection.nodes:
        injection.testbed.run("switchover", node.name)
    injection.wait_for_failover()


def grow_log_until(injection, condition):
    """Sends large writes through the member's group: rows, or definitions for the manager."""
    testbed, group = injection.testbed, injection.node.group
    with testbed.connect(testbed.coordinators[0]) as connection:
        def write_text(literal):
            connection.execute(
                f"CREATE OR REPLACE VIEW fault_padding AS SELECT {literal}::text AS padding"
                if group == MANAGER else f"UPDATE fault_markers SET padding = {literal} "
                                         f"WHERE id = {testbed.marker_keys[group]}")

        for _ in range(2000):
            if condition():
                break
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                write_text(f"'{injection.generator.randbytes(100_000).hex()}'")
        injection.expect(condition(), "400 MB of writes did not have the expected effect")
        write_text("NULL")


def list_table_files(node):
    return list(node.data_directory.glob("store/current/*.sst"))


def erase_disk_after_flush(injection):
    """The log has been truncated, so the member needs a checkpoint. It is killed once meanwhile."""
    grow_log_until(injection, lambda: list_table_files(injection.node))
    injection.wait_for_failover()
    injection.testbed.stop(injection.nodes)
    empty_directory(injection.node.data_directory)
    injection.testbed.start(injection.nodes)
    time.sleep(injection.generator.uniform(0, 0.8))
    injection.testbed.stop(injection.nodes)
    return_as_primary(injection)


def erase_disk(injection):
    injection.testbed.stop(injection.nodes)
    for node in injection.nodes:
        empty_directory(node.data_directory)
    return_as_primary(injection)


def copy_disk(injection):
    """Returns a copy of the running member's directory, as a crash would have left it."""
    copy_directory = injection.testbed.directory / "old-disk"
    injection.testbed.send_signal(injection.nodes, signal.SIGSTOP)
    time.sleep(0.05)
    run_command("cp", "-a", injection.node.data_directory, copy_directory)
    injection.testbed.send_signal(injection.nodes, signal.SIGCONT)
    injection.testbed.wait_until_recovered()
    return copy_directory


def restore_disk(node, copy_directory):
    empty_directory(node.data_directory)
    run_command("cp", "-a", f"{copy_directory}/.", node.data_directory)
    run_command("sync", "--file-system", node.data_directory)  # A power loss may follow.
    shutil.rmtree(copy_directory)


def restore_old_disk(injection):
    copy_directory = copy_disk(injection)
    injection.wait_for_failover()
    injection.testbed.stop(injection.nodes)
    restore_disk(injection.node, copy_directory)
    return_as_primary(injection)


def restore_old_disk_beside_lagging_peer(injection):
    """The only member with the latest commits is down. The other two must not form a majority."""
    testbed = injection.testbed
    injection.fault.loses_majority = True
    current_peer, lagging_peer = injection.generator.sample(testbed.get_peers(injection.node), 2)
    copy_directory = copy_disk(injection)
    testbed.partition([lagging_peer], [injection.node, current_peer])
    injection.expect(testbed.wait_for_writes(testbed.coordinators[0], 12), "writes did not resume")
    time.sleep(1)
    testbed.stop([injection.node, current_peer])
    restore_disk(injection.node, copy_directory)
    testbed.heal_network()
    testbed.start(injection.nodes)
    time.sleep(3 + injection.duration)
    testbed.start([current_peer])


def kill_and_find_last_writes(injection):
    """Returns (file, offsets) of the log bytes that changed just before the member was killed."""
    testbed, log_directory = injection.testbed, injection.node.data_directory / "log"
    earlier_contents = {}
    for path in sorted(log_directory.iterdir(), key=lambda path: path.stat().st_mtime)[-3:]:
        earlier_contents[path] = path.read_bytes()
    testbed.wait_for_writes(testbed.coordinators[0], 10)
    time.sleep(0.2)
    testbed.stop(injection.nodes)
    path = max(log_directory.iterdir(), key=lambda path: path.stat().st_mtime)
    contents = path.read_bytes()
    earlier = earlier_contents.get(path, b"").ljust(len(contents), b"\0")
    pages = [start for start in range(0, len(contents), 4096)
             if contents[start:start + 4096] != earlier[start:start + 4096]]
    return path, [offset for start in pages[:2] + pages[2:][-2:]
                  for offset in range(start, min(start + 4096, len(contents)))
                  if contents[offset] != earlier[offset]]


def overwrite_bytes(path, offset, contents):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())


def tear_log_tail(injection):
    """Zeroes the last log bytes, although the member may have acknowledged them."""
    path, offsets = kill_and_find_last_writes(injection)
    first_offset = injection.generator.choice(offsets[-300:])
    overwrite_bytes(path, first_offset, bytes(offsets[-1] + 1 - first_offset))
    return_as_primary(injection)


def damage_log_record(injection):
    """Overwrites a record that valid records follow."""
    injection.may_exit = True
    path, offsets = kill_and_find_last_writes(injection)
    overwrite_bytes(path, offsets[0], injection.generator.randbytes(16))
    return_as_primary(injection)


def damage_table_files(injection):
    injection.may_exit = True
    grow_log_until(injection, lambda: list_table_files(injection.node))
    time.sleep(1)
    injection.testbed.stop(injection.nodes)
    for path in list_table_files(injection.node):
        # The last part holds the index, which is checked when the file is opened.
        for offset in range(0, path.stat().st_size * 3 // 4, 20_000):
            overwrite_bytes(path, offset, injection.generator.randbytes(4))
    return_as_primary(injection)
    time.sleep(2)


def fill_disk(injection):
    """Writes large rows until the member has used up its preallocated files and exits."""
    injection.may_exit = True
    process = injection.node.process
    with injection.node.disk.fill():
        grow_log_until(injection, lambda: process.poll() is not None)
        injection.wait_for_failover()


def hang_disk(injection):
    with injection.node.disk.block_writes():
        injection.wait_for_failover()


def slow_disk(injection):
    """Each flush takes about 0.5 s. The group must move to a primary with a fast disk."""
    for _ in range(12):
        with injection.node.disk.block_writes():
            time.sleep(0.5)
    injection.expect(injection.testbed.get_primary(injection.node.group) is not injection.node,
                     "the member is still the primary")


def fail_disk(injection):
    injection.may_exit = True
    injection.node.disk.shut_down()
    injection.wait_for_failover()
    injection.testbed.stop(injection.nodes)
    injection.node.disk.remount()
    return_as_primary(injection)


def cut_power(injection):
    """Stops the nodes at once, and discards their unflushed writes."""
    testbed = injection.testbed
    injection.fault.loses_majority = not injection.get_other_nodes()
    disks = [node.disk for node in injection.nodes if node.disk]
    testbed.send_signal(injection.nodes, signal.SIGSTOP)
    time.sleep(0.05)
    for disk in disks:
        disk.shut_down()
    testbed.stop(injection.nodes)
    for disk in disks:
        disk.remount()
    injection.wait_for_failover()
    testbed.start(injection.nodes)
