"""On hosts with 100 Mbit/s links, the commit of one DDL statement of 8 MB stops the writes of all coordinators. Needs root.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: P5, L4, L14, B6
Expected: the statement is below the limit of 16 MiB, and all its transfers take about 5 s. Other writes resume within 10 s.
Got: 11 manager elections in 60 s, and no INSERT through the other coordinator commits for 16 to 20 s. With 4 MB and 4 coordinators, 08007 after 15 s.
Cause: the reply timeout is 1 s, and 0.25 to 2 s on a new connection, whatever the size (src/rpc/primary_link.cc:12-14, 55-57). After each
timeout the proxy sends the batch again (manager_proxy.cc:304-310), and the manager appends every copy to its log, also one that it has
already proposed or applied (src/manager/manager_primary.cc:136). The copies saturate its link, and cause the next timeouts and elections.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import links_support
import support

OBSERVATION_TIME_S = 60


def reproduce(is_control):
    with links_support.start_multi_host_cluster(group_count=1, coordinator_hosts=links_support.HOSTS[3:5]) as cluster:
        administrator, writer = (support.connect(url) for url in cluster.urls)
        administrator.execute("CREATE TABLE entries (id int); CREATE TABLE documents (id int)")
        for host in links_support.HOSTS[:5]:
            links_support.limit_bandwidth(host, "100mbit")
        comment_size = 500_000 if is_control else 8_000_000
        links_support.execute_with_timeout(administrator, f"COMMENT ON TABLE documents IS '{'x' * comment_size}'", timeout_s=0)
        commit_times = [time.monotonic()]
        while time.monotonic() - commit_times[0] < OBSERVATION_TIME_S:
            if links_support.execute_with_timeout(writer, "INSERT INTO entries VALUES (1)", timeout_s=20) is None:
                commit_times.append(time.monotonic())
            time.sleep(0.1)
        outage_s = max(end - start for start, end in zip(commit_times, [*commit_times[1:], time.monotonic()]))
        election_count = sum("node=manager" in line for line in links_support.find_log_lines(cluster, "is the primary of term")) - 1
        return [f"no INSERT through coordinator-1 committed for {outage_s:.0f} s; {election_count} manager elections"] if outage_s > 10 else []


support.run_reproduction(reproduce)
