"""A throttled standby of group 0 delays the transactions of group 1, and makes that group's healthy primary hand over. Needs root.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: G6 (docs/guarantees.md: "A transaction that needs only healthy groups is not delayed by another group's failure")
Expected: after at most the documented 0.7 s, the links use the host's second relay, and the open transaction on group 1 commits.
Got: 5 to 7 updates of group 1 take 0.4 to 0.7 s, its primary hands over, and the open transaction fails with 40001.
Cause: the standby is the first node of its host, so its relay carries all links of that host. One acknowledgement in 0.5 s counts as progress
(src/routing/channel.cc:74-77), and a channel that has left returns as soon as one probe is answered, however late (:111, :194-200).
The primary's replication takes the same route, so it hands over because of its slow round trips.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import os
import signal
import threading
import time

import links_support
import support

THROTTLE_DURATION_S = 20


def throttle_process(process_id):
    """Lets the process run for 3 ms of each 450 ms, like a CPU quota or heavy swapping."""
    deadline = time.monotonic() + THROTTLE_DURATION_S
    while time.monotonic() < deadline:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.447)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.003)


def reproduce(is_control):
    hosts = links_support.HOSTS
    with links_support.start_multi_host_cluster(group_count=3, coordinator_hosts=[hosts[6]], manager_hosts=hosts[3:6]) as cluster:
        holder, writer = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT id, 0 FROM generate_series(1, 50) id")
        with writer.cursor().copy("COPY accounts (id) TO STDOUT (SHARD 1)") as copy:
            first_id, second_id, *_ = [int(row[0]) for row in copy.rows()]
        holder.execute("BEGIN")
        holder.execute(f"UPDATE accounts SET balance = 1 WHERE id = {first_id}")
        # The control throttles the standby of group 2 on the same host, whose relay is unused.
        primary_host = cluster.get_host(cluster.get_nodes(group=1, state="primary")[0]["name"])
        standby = next(node for node in cluster.get_nodes(group=2 if is_control else 0, state="standby")
                       if cluster.get_host(node["name"]) == primary_host)
        throttler = threading.Thread(target=throttle_process, args=(cluster.get_process_id(standby["name"]),))
        throttler.start()
        latencies_s = []
        while throttler.is_alive():
            start_time = time.monotonic()
            writer.execute(f"UPDATE accounts SET balance = balance + 1 WHERE id = {second_id}")
            latencies_s.append(time.monotonic() - start_time)
            time.sleep(0.02)
        slow_count = sum(latency_s > 0.4 for latency_s in latencies_s)
        failure = links_support.execute_with_timeout(holder, "COMMIT", timeout_s=20)
        if failure or slow_count > 10:
            return [f"on group 1, {slow_count} updates took from 0.4 to {max(latencies_s):.1f} s; COMMIT: {failure or 'succeeded'}"]
        return []


support.run_reproduction(reproduce)
