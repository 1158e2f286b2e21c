"""A client that reads 300 KB/s keeps a data primary on a host with a slow network. Needs root.

Severity: promise
Trigger: ordinary fault. The primary's host gets a delay of 20 ms in each direction, without a bandwidth limit. From then on, one client reads
  a row of 60 KB five times a second. With --control, it reads only the row's key.
Promise: O10
Expected: the primary leaves the slow host after 4 to 10 s, because the reads do not cause the delay.
Got: it stays while the reads continue, so every commit of the group waits for the slow link.
Cause: PrimaryPlacement::UpdateNetworkLoad() (src/replication/primary_placement.cc, d323da9f) attributes slow round trips to any transfer over
  128 KiB/s that exceeds tolerated_transfer_size_. That starts at 0 in each process, and grows only on a primary with normal round trips.
Repeats: 3 of 3 runs; control 0 of 2; 7fa759d 0 of 3 (handover after 4 s).
"""

import time

import psycopg

import links_support
import support
from links_support import HOSTS

MAX_HANDOVER_DELAY_S = 25
READ_INTERVAL_S = 0.2


def reproduce(is_control):
    with links_support.start_multi_host_cluster(1, [HOSTS[3]], manager_hosts=HOSTS[1:4], event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO documents SELECT 1, string_agg(md5(part::text), '') FROM generate_series(1, 1900) part")
        time.sleep(3)
        links_support.add_network_delay(HOSTS[0], 0.02)
        start_time = time.monotonic()
        while time.monotonic() < start_time + MAX_HANDOVER_DELAY_S:
            next_read_time = time.monotonic() + READ_INTERVAL_S
            try:
                connection.execute(f"SELECT {'id' if is_control else 'body'} FROM documents WHERE id = 1")
            except psycopg.errors.SerializationFailure:
                pass
            if links_support.find_log_lines(cluster, "its round trips are much slower"):
                return []
            time.sleep(max(next_read_time - time.monotonic(), 0))
        if cluster.get_nodes(name="data-0-0")[0]["state"] != "primary":
            raise RuntimeError("data-0-0 lost its role for another reason than its round trips")
        return [f"data-0-0 is still the primary after {MAX_HANDOVER_DELAY_S} s with round trips of 40 ms"]


support.run_reproduction(reproduce)
