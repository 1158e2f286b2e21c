"""A standby that was paused until it needs a checkpoint reports itself ready, so `cluster wait --all` lets a rolling restart proceed, and the group's writes stop.

Open: see the known issues in README.md.
Severity: hang
Trigger: operator action
Promise: O28, P5
Expected: `wait --all` returns once every member has recovered, so stopping one standby afterwards delays a write by under a second.
Got: with a store of 200 MB and reads of 10 MB/s, the first write after the stop takes 20 s.
Cause: src/replication/replicated_log.cc:182-186 reports kRecovering only after a start and during the installation. A member that gets needs_checkpoint
(src/replication/raft_standby.cc:37) stays `standby`, with /ready 200, while the checkpoint is created and copied.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import signal
import time

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, cache_size_mb=16) as cluster:
        url = cluster.urls[0]
        connection = support.connect(url)
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO documents VALUES (0)")
        cluster.run_command("wait", "--all")
        paused_node = storage_support.get_node(cluster, "data-0-2")
        cluster.send_signal(paused_node, signal.SIGSTOP)
        connection.execute(f"INSERT INTO documents SELECT generate_series(1, 20000), '{storage_support.generate_text(10_000)}'")
        for _ in range(0 if is_control else 400):  # The primary retains 512 MiB of log for the standby.
            connection.execute("UPDATE documents SET body = repeat('x', 1 << 20) WHERE id = 0")
        time.sleep(2)
        faults.set_rule("data-0-0", "read", "*.sst", bytes_per_second=10e6)  # 200 MB then take as long as 10 GB at 500 MB/s.
        cluster.send_signal(paused_node, signal.SIGCONT)
        time.sleep(2)
        cluster.run_command("wait", "--all", "--timeout", 90)
        cluster.run_command("stop", "data-0-1")
        duration_s, result = storage_support.measure_statement(url, "UPDATE documents SET body = 'y' WHERE id = 0", timeout_s=60)
        print(f"the write took {duration_s:.1f} s")
        return [f"after `wait --all` and `stop data-0-1`, a write gave {result!r} after {duration_s:.1f} s"] if duration_s > 10 else []


support.run_reproduction(reproduce)
