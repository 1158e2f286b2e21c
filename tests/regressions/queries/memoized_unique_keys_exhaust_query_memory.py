"""Forty concurrent reports with six correlated aggregates each fail with 53200, because they store results for keys that never repeat.

Severity: promise
Trigger: plain use
Promise: L12, Q13. The manual allows 53200 above a transaction's share, but here only results that are never reused exceed it.
Expected: every report succeeds, as before 4408a044. query_memory_mb is 512, the default on a small host.
Got: 53200 for about half of them. The subqueries are correlated by the outer table's primary key.
Cause: MemoizingOperator::RecordRows() (src/sql/executor/memoizing_operator.cc) stores up to 4 MiB for each subquery, whatever its hit rate,
    and the memory stays charged until the statement ends.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support import connect, fetch_value, run_reproduction, start_cluster

ACCOUNT_COUNT = 40_000
CLIENT_COUNT = 40
SUBQUERY_COUNT = 6


def run_report(connection, query):
    """Returns a violation, or None."""
    try:
        assert fetch_value(connection, query) == ACCOUNT_COUNT
    except psycopg.errors.OutOfMemory as error:
        return f"a report got {error.sqlstate}: {error.diag.message_detail}"
    return None


def reproduce(is_control):
    with start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, query_memory_mb=512) as cluster, contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(connect(cluster.urls[0]))) for _ in range(CLIENT_COUNT)]
        connections[0].execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY);
            CREATE TABLE entries (account_id int, kind int, amount int, PRIMARY KEY (account_id, kind));
            INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT});
            INSERT INTO entries SELECT id, kind, 1 FROM accounts, generate_series(0, 1) kind;
            ANALYZE""")
        subquery = "SELECT amount FROM entries WHERE account_id = id AND kind = {}" if is_control else "SELECT sum(amount) FROM entries WHERE account_id = id AND kind >= {}"
        columns = ", ".join(f"({subquery.format(kind)})" for kind in range(SUBQUERY_COUNT))
        query = f"SELECT count(report::text) FROM (SELECT id, {columns} FROM accounts) report"
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            return [violation for violation in executor.map(run_report, connections, [query] * CLIENT_COUNT) if violation]


run_reproduction(reproduce)
