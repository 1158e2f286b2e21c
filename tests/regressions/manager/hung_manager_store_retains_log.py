"""A manager whose store hangs keeps running, and its log grows with every write.

Severity: promise
Trigger: rare fault
Promise: L23, O14
Expected: with store_flush_mb = 1, the log stays within a few segments of 8 MiB, or the member stops accepting entries or exits.
Got: the log holds all 100 MB that were written.
Cause: the log is truncated only up to the store's durable index, and ManagerStore (src/manager/manager_store.cc) neither limits
  the entries that it applies while a Save() hangs, nor stops the node.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support

WRITTEN_SIZE_MB = 100
MAX_LOG_SIZE_MB = 64


def check_member(state, is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        cluster.run_command("wait", "--all")
        name = cluster.get_nodes(role="manager", state=state)[0]["name"]
        if not is_control:
            faults.set_rule(name, "*", "*/store/*", delay_s=3600)
        for _ in range(WRITTEN_SIZE_MB):  # The comments fill the managers' logs.
            connection.execute(f"COMMENT ON TABLE accounts IS '{storage_support.generate_text(1_000_000)}'")
            time.sleep(0.05)
        if support.wait_until(lambda: storage_support.get_log_size(cluster, name) >> 20 <= MAX_LOG_SIZE_MB, timeout_s=10):
            return []
        return [f"the log of {name} has {storage_support.get_log_size(cluster, name) >> 20} MiB; expected at most {MAX_LOG_SIZE_MB}"]


def reproduce(is_control):
    return check_member("standby", is_control) + check_member("primary", is_control)


support.run_reproduction(reproduce)
