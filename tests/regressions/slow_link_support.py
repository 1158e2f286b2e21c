"""Reports that saturate the network link of their coordinator."""

from concurrent.futures import ThreadPoolExecutor

import links_support
import support

REPORT_QUERY = "SELECT max(previous_note) FROM (SELECT lag(note) OVER () AS previous_note FROM entries) AS notes"


def check_reports(rates, is_control):
    coordinator_host = links_support.HOSTS[3]
    with links_support.start_multi_host_cluster(group_count=1 if is_control else 12, coordinator_hosts=[coordinator_host]) as cluster:
        lock_holders = [support.connect(cluster.urls[0]) for _ in range(2)]  # One on each event loop.
        readers = [support.connect(cluster.urls[0]) for _ in range(2)]
        readers[0].execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
        readers[0].execute("INSERT INTO entries SELECT id, repeat('x', 1000) FROM generate_series(1, 6000) id")
        for key, lock_holder in enumerate(lock_holders):
            lock_holder.execute(f"SELECT pg_advisory_lock({key})")
        for rate in rates:
            links_support.limit_bandwidth(coordinator_host, rate)
            with ThreadPoolExecutor() as pool:
                failures = pool.map(lambda reader: links_support.execute_with_timeout(reader, REPORT_QUERY, timeout_s=60), readers)
            if violations := [f"a report at {rate}: {failure}" for failure in failures if failure]:
                break
        links_support.limit_bandwidth(coordinator_host, "1gbit")
        for lock_holder in lock_holders:
            if failure := links_support.execute_with_timeout(lock_holder, "SELECT 1", timeout_s=20):
                violations.append(f"an idle lock holder: {failure}")
        return violations
