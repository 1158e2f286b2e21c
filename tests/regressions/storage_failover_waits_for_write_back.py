"""If a primary is killed while a bulk INSERT waits behind a long write-back, each new primary refuses all requests until that write-back has ended.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: P5
Expected: writes resume within 10 s. The old primary served single-row writes during the same write-back.
Got: with store syncs of 0.25 s on all members and a commit of 200 MB, a write takes 0.04 s before the kill and 27 s after it, with 13 handovers.
Cause: src/datanode/primary.cc:74 accepts no link until every inherited spill is stored (src/datanode/transaction_table.h:98), and spills queue behind
any write-back job, flush or checkpoint. Coordinators report it as unreachable, so the role also changes every 2 s (primary.cc:99).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, cache_size_mb=64) as cluster:
        storage_support.start_memory_watchdog(cluster)
        url = cluster.urls[0]
        connection = support.connect(url)
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text)")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 2000)")
        cluster.run_command("wait", "--all")
        for name in storage_support.DATA_MEMBERS:
            faults.set_rule(name, "sync", "*/store/*", delay_s=0.25)  # RocksDB syncs about once for each MiB.
        connection.execute("UPDATE accounts SET note = repeat('x', 100000)")
        time.sleep(2)
        if not is_control:
            storage_support.start_statement(url, "INSERT INTO accounts SELECT generate_series(10001, 20000)")
        time.sleep(1)
        write = "UPDATE accounts SET note = 'y' WHERE id = 1"
        print("before the kill, a write takes %.2f s" % storage_support.measure_statement(url, write, timeout_s=60)[0])
        storage_support.kill_node(cluster, cluster.get_nodes(role="data", state="primary")[0]["name"])
        duration_s, result = storage_support.measure_statement(url, write, timeout_s=60)
        handover_count = sum(len(storage_support.find_log_lines(cluster, name, "hands over")) for name in storage_support.DATA_MEMBERS)
        message = f"the first write after the kill gave {result!r} after {duration_s:.1f} s and {handover_count} handovers"
        print(message)
        return [message] if duration_s > 10 else []


support.run_reproduction(reproduce)
