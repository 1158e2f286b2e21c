"""While a long report is open and short reports keep ending, the old versions of later tables are never removed, and the data nodes' memory grows without a bound.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: L21, B4
Expected: a table of 1 MB keeps at most one version per open snapshot (31 MB), so a node with cache_size_mb = 16 stays far below 600 MiB.
Got: a standby's RSS grows by about 13 MiB/s, from 99 MiB to over 600 MiB within 45 s.
Cause: each released snapshot restarts the sweep at the first key (src/datanode/group_state.cc:134,302), so it never reaches the later keys if releases are
closer together than one pass. src/storage/row_store.cc:306-309 copies a key's unpinned versions with each update, which makes every job, and so each pass, slower.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import collections
import time

import storage_support
import support

MAX_RSS_MB = 600
REPORT_INTERVAL_S = 0.2
SHORT_REPORT_COUNT = 30  # Each lasts 6 s; a snapshot is pinned after 5 s.


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, cache_size_mb=16) as cluster:
        storage_support.start_memory_watchdog(cluster)
        url = cluster.urls[0]
        connection, long_report = support.connect(url), support.connect(url, autocommit=False)
        definitions = ["accounts (id int PRIMARY KEY, balance int)", "sessions (id int PRIMARY KEY, state text)"]
        for definition in reversed(definitions) if is_control else definitions:  # The sweep follows the order of creation.
            connection.execute(f"CREATE TABLE {definition}")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 2000000), 0")
        connection.execute("INSERT INTO sessions SELECT generate_series(1, 100)")
        long_report.execute("SELECT count(*) FROM sessions")
        for first_id in range(0, 2_000_000, 50_000):
            connection.execute(f"UPDATE accounts SET balance = 1 WHERE id > {first_id} AND id <= {first_id + 50_000}")
        standby = cluster.get_nodes(role="data", state="standby")[0]
        short_reports = collections.deque(support.connect(url, autocommit=False) for _ in range(SHORT_REPORT_COUNT))
        start_time, rss_by_time = time.monotonic(), {}
        while time.monotonic() - start_time < 80 and storage_support.get_rss(standby["pid"]) >> 20 <= MAX_RSS_MB:
            short_reports.rotate()
            short_reports[0].commit()
            short_reports[0].execute("SELECT FROM sessions WHERE id = 1")
            connection.execute("UPDATE sessions SET state = repeat('x', 10000)")
            rss_by_time.setdefault(int(time.monotonic() - start_time) // 10 * 10, storage_support.get_rss(standby["pid"]) >> 20)
            time.sleep(REPORT_INTERVAL_S)
        duration_s = time.monotonic() - start_time
        print("RSS of a standby in MiB, by second:", rss_by_time)
        return [f"the RSS of {standby['name']} exceeded {MAX_RSS_MB} MiB after {duration_s:.0f} s"] if duration_s < 80 else []


support.run_reproduction(reproduce)
