"""After the round trip between hosts has risen to 100 ms, links lose most of their throughput, and an UPDATE of 3 MB stalls its group. Needs root.

Severity: promise (a regression of a0fd759)
Trigger: ordinary fault (a longer network path, without loss or a bandwidth limit)
Promise: P5
Expected: the UPDATE takes a few seconds, as with 0dd6aaf, and as on links that were opened with that round trip (the control).
Got: it takes over 20 s. Meanwhile each other commit of the group takes 4 to 6 s instead of 0.5 s, and over 10 s with a round trip of 140 ms. Scans slow down alike.
Cause: Channel::HandleSegment (src/routing/channel.cc) measures the base round trip only in the handshake. WindowSizer (src/routing/window_sizer.h) therefore keeps
  a history of 0.1 to 0.2 s, within which few bytes are both sent and acknowledged. It takes the delay for congestion, and keeps the window near 1 KiB.
Repeats: 3 of 3 runs; control 0 of 2; 0dd6aaf 0 of 2.
"""

import os
import signal
import time

import links_support
import support

ROUND_TRIP_S = 0.1
TIMEOUT_S = 20


def restart_nodes(cluster):
    names = [node["name"] for node in cluster.get_nodes()]
    for name in names:
        os.kill(cluster.get_process_id(name), signal.SIGKILL)
    time.sleep(1)
    for name in names:
        cluster.start_node(name)
    cluster.run_command("wait", "--all")


def reproduce(is_control):
    hosts = links_support.HOSTS[:3]
    with links_support.start_multi_host_cluster(1, hosts[:1], event_loop_count=1) as cluster:
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text)")
            connection.execute("INSERT INTO accounts SELECT generate_series(0, 15000), 'x'")
        for host in hosts:
            links_support.add_network_delay(host, ROUND_TRIP_S / 4)
        if is_control:
            restart_nodes(cluster)
        connection = support.connect(cluster.urls[0])
        start_time = time.monotonic()
        failure = links_support.execute_with_timeout(connection, "UPDATE accounts SET note = repeat(note, 200)", TIMEOUT_S)
        print(f"waited {time.monotonic() - start_time:.1f} s for the UPDATE")
        return [f"an UPDATE of 3 MB: {failure}"] if failure else []


support.run_reproduction(reproduce)
