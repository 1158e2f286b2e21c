"""Clients that do not read their results fill a primary's query memory, and another client's small scan then fails with 53200.

Severity: promise
Trigger: plain use
Promise: L12, B4
Expected: The largest consumer gets 53200, so a balance report that needs no more than each stalled scan still runs.
Got: With query_memory_mb = 64, it fails beside about 300 stalled scans, which keep their memory.
Cause: src/common/query_memory.cc:24-26 and 45 fail only a computation that grows. A stalled scan keeps its buffers on the primary
    (src/datanode/open_cursors.h) and never grows, so each new scan above 128 KiB fails instead.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import contextlib

import psycopg

import clients_support
import support


def reproduce(is_control):
    with support.start_cluster(query_memory_mb=64) as cluster:
        reporter = support.connect(cluster.urls[1])
        reporter.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)")
        for first_id in range(0, 100000, 10000):
            reporter.execute(f"INSERT INTO accounts SELECT {first_id} + id, 1, repeat('x', 200) FROM generate_series(1, 10000) AS id")
        # A partly fetched cursor stalls a scan as an unread result does, without filling socket buffers.
        script = "BEGIN; DECLARE export CURSOR FOR SELECT id, balance FROM accounts; FETCH 5000 FROM export"
        oldest_reader = support.connect(cluster.urls[0])
        oldest_reader.execute(script)
        readers = []
        for _ in range(30):
            for _ in range(20):
                readers.append(clients_support.WireConnection(cluster.urls[0]))
                readers[-1].run_query(script + ("; CLOSE export" if is_control else ""))
            try:
                reporter.execute("SELECT id % 5000, sum(balance) FROM accounts GROUP BY 1")
            except psycopg.errors.OutOfMemory:
                return [f"a small report on another coordinator got 53200 beside {len(readers)} clients that stopped reading"]
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            row_count = len(oldest_reader.execute("FETCH ALL FROM export").fetchall())
            if row_count != 95000:
                return [f"an evicted cursor ended after {row_count} more rows, without an error"]
        return []


support.run_reproduction(reproduce)
