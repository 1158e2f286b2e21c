"""A connection pool that prepares the same 400 joins of 6 tables on each connection gets 53200, because their plans are no longer shared.

Severity: refusal of an ordinary workload (regression)
Trigger: plain use
Promise: C1, L2, L12
Expected: as on 45c4b11, the sessions of an event loop share one plan per statement, so memory does not grow with the connections.
Got: with 8 event loops, about the 28th of 64 connections gets 53200 at an RSS of 570 MiB. 45c4b11 serves all 64 with 310 MiB.
Cause: PlanMemory in src/coordinator/session/cache/statement_cache.cc admits plans above 32 KiB only while their total in the whole process
is below 128 MiB, whatever the number of event loops, and evicts none. Beyond that, StorePlan() drops each new plan, so every session plans
again and keeps a private copy in its prepared statement, which counts as query memory. A weak reference would keep them shared.
Repeats: 3 of 3 runs; control 0 of 1; 45c4b11 0 of 2.
"""

import psycopg

import storage_support
import support

TABLE_COUNT = 20
CONNECTION_COUNT = 64


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1 if is_control else 8, query_memory_mb=512) as cluster:
        connections = [support.connect(cluster.urls[0]) for _ in range(CONNECTION_COUNT)]
        coordinator = storage_support.get_node(cluster, "coordinator-0")
        columns = ", ".join(f"column_{index} int" for index in range(40))
        for index in range(TABLE_COUNT):
            connections[0].execute(f"CREATE TABLE table_{index} (id int PRIMARY KEY, {columns})")
        queries = [f"SELECT * FROM table_{first} a JOIN table_{second} b ON b.id = a.column_1 "
                   + "".join(f"LEFT JOIN table_{index} ON table_{index}.id = a.column_{index} " for index in range(2, 6)) + "WHERE a.id = %s"
                   for first in range(TABLE_COUNT) for second in range(TABLE_COUNT)]
        for index, connection in enumerate(connections):
            connection.prepared_max = len(queries)
            try:
                with connection.pipeline():
                    for query in queries:
                        connection.execute(query, [1], prepare=True)
            except psycopg.errors.OutOfMemory:
                rss_mb = storage_support.get_rss(coordinator["pid"]) >> 20
                return [f"connection {index + 1} of {CONNECTION_COUNT} got 53200; the coordinator's RSS is {rss_mb} MiB"]
        print(f"the coordinator's RSS is {storage_support.get_rss(coordinator['pid']) >> 20} MiB")
        return []


support.run_reproduction(reproduce)
