"""Without any fault, two reports that saturate their coordinator's network link fail, and can cost it its session and locks. Needs root.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14, P5, G25, B4
Expected: the reports read 12 MB over 10 Mbit/s in about 10 s, as they do from one group (the control), and idle sessions keep their locks.
Got: from 12 groups, both fail with 40001 "lost the connection to the primary". In one run beside small writes, neither finished in 40 s, the
routes changed 683 times, the manager expired a session, and the holder of an advisory lock was disconnected. Two bulk INSERTs failed with
40001 too; at 50 Mbit/s they succeeded, but stopped the coordinator's other writes for up to 6 s.
Cause: each channel may queue 256 KiB in a shared trunk, so all of them, the manager's too, wait over 0.5 s for an acknowledgement and count as
stalled (src/routing/channel.cc:74-77). Each then moves and resends its whole window (:206), while the old copy stays queued, and moves back
a second later. A slow channel never reaches the bulk threshold (:22). The queue grows with groups * event loops; here there are 24 channels.
Repeats: 2 of 2 runs; control 0 of 1.
"""

from concurrent.futures import ThreadPoolExecutor

import links_support
import support

REPORT_QUERY = "SELECT max(previous_note) FROM (SELECT lag(note) OVER () AS previous_note FROM entries) AS notes"


def reproduce(is_control):
    coordinator_host = links_support.HOSTS[3]
    with links_support.start_multi_host_cluster(group_count=1 if is_control else 12, coordinator_hosts=[coordinator_host]) as cluster:
        lock_holders = [support.connect(cluster.urls[0]) for _ in range(2)]  # One on each event loop.
        readers = [support.connect(cluster.urls[0]) for _ in range(2)]
        readers[0].execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
        readers[0].execute("INSERT INTO entries SELECT id, repeat('x', 1000) FROM generate_series(1, 6000) id")
        for key, lock_holder in enumerate(lock_holders):
            lock_holder.execute(f"SELECT pg_advisory_lock({key})")
        links_support.limit_bandwidth(coordinator_host, "10mbit")
        with ThreadPoolExecutor() as pool:
            failures = pool.map(lambda reader: links_support.execute_with_timeout(reader, REPORT_QUERY, timeout_s=60), readers)
        violations = [f"a report: {failure}" for failure in failures if failure]
        links_support.limit_bandwidth(coordinator_host, "1gbit")
        for lock_holder in lock_holders:
            if failure := links_support.execute_with_timeout(lock_holder, "SELECT 1", timeout_s=20):
                violations.append(f"an idle lock holder: {failure}")
        return violations


support.run_reproduction(reproduce)
