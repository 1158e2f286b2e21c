"""A member that is being reseeded exits with "no member has an intact copy" when its primary pauses, although both peers are intact.

Severity: crash
Trigger: rare fault. Under write load, a member with an empty directory installs a checkpoint, and the primary pauses for 3 s. The
    checkpoint must be newer than the member's start, which the script ensures with a switchover during the first transfer.
Promise: O15, O14. docs/operations.md gives this error only if all three members have lost their data, and then advises a restore.
Expected: The member stays `recovering`, votes for the other standby, and catches up.
Got: It exits with XX001, "no member has an intact copy of the group's data". The group has no primary until the paused one returns.
Cause: HandleCheckpointInstalled() raises required_index to the checkpoint's spill_index. CheckForDataLoss() compares that with
    last_hello.last of the peers, which dates from this member's start. So any election timeout or broken link to the primary between
    the installation and the end of the catch-up counts as a loss on all members.
Repeats: 3 of 3. With --control, the primary pauses after the member has recovered.
"""

import contextlib
import signal
import threading
import time

import psycopg

import storage_support
import support


def insert_rows(url, is_finished):
    while not is_finished.is_set():
        with contextlib.suppress(psycopg.Error), support.connect(url) as connection:
            while not is_finished.is_set():
                connection.execute("INSERT INTO entries VALUES (0, 'x')")


def reseed_member(cluster, faults, is_control):
    name = "data-0-2"
    storage_support.kill_node(cluster, name, empties_directory=True)
    old_primary, primary = (cluster.get_nodes(role="data", state=state)[0] for state in ["primary", "standby"])
    install_count = len(storage_support.find_log_lines(cluster, name, "installing a checkpoint"))
    faults.set_rule(name, "sync", "*/transfers/*", delay_s=0.03)  # These delays stand for a large store.
    faults.set_rule(old_primary["name"], "sync", "*/transfers/*", delay_s=2)
    cluster.run_command("start", name)
    time.sleep(1)
    cluster.run_command("switchover", primary["name"])
    faults.remove_rule(old_primary["name"])
    if not support.wait_until(lambda: len(storage_support.find_log_lines(cluster, name, "installing a checkpoint")) > install_count):
        raise RuntimeError(f"{name} has received no checkpoint within 30 s")
    if is_control:
        cluster.run_command("wait", "--all")
    cluster.send_signal(primary, signal.SIGSTOP)
    time.sleep(3)
    cluster.send_signal(primary, signal.SIGCONT)
    time.sleep(1)
    has_recovered = cluster.run_command("wait", "--all", "--timeout", 10, check=False).returncode == 0
    return storage_support.find_log_lines(cluster, name, "XX001") + ([] if has_recovered else [f"{name} has not recovered"])


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("CREATE TABLE entries (id int, note text)")
            while not all(storage_support.is_log_truncated(cluster, name) for name in storage_support.DATA_MEMBERS):
                connection.execute("INSERT INTO entries SELECT generate_series(1, 20000), repeat('x', 200)")
                time.sleep(0.5)
        is_finished = threading.Event()
        for _ in range(4):
            threading.Thread(target=insert_rows, args=(cluster.urls[0], is_finished), daemon=True).start()
        for _ in range(5):  # A switchover sometimes renews the Hello, which hides the bug.
            if violations := reseed_member(cluster, faults, is_control):
                return violations
        return []


support.run_reproduction(reproduce)
