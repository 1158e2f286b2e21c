"""A report on a list of accounts waits for a stopped group that has none of them, if it joins a large replicated table.

Severity: promise
Trigger: rare fault
Promise: G6, Q17
Expected: The report reads only the group of its accounts and answers at once, as it does with min_parallel_table_rows = 0.
Got: No answer within a statement_timeout of 8 s. EXPLAIN ANALYZE shows "to all 2 shards" for the first stage. Without a fault,
    each group scans the whole replicated table.
Cause: src/sql/executor/stage_tasks.cc:63 takes a stage's groups from EvaluateRoute(), which returns all groups for kKeyArray
    (remote_call.cc:43). RemoteOperator uses PartitionKeyArray() instead. The later stages also send their tasks to all groups.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import re
import signal

import psycopg

from support import connect, fetch_value, run_reproduction, start_cluster


def find_group(connection, account_id):
    plan = connection.execute(f"EXPLAIN ANALYZE SELECT * FROM entries WHERE account_id = {account_id}").fetchall()
    return int(re.search(r"shard (\d+)", str(plan))[1])


def reproduce(is_control):
    with start_cluster(coordinator_count=1, event_loop_count=1) as cluster, connect(cluster.urls[0]) as connection:
        connection.execute("""
            CREATE TABLE entries (account_id bigint, id bigint, minute int, kind text, amount bigint, PRIMARY KEY (account_id, id));
            CREATE TABLE rates (id int PRIMARY KEY, minute int, rate int) DISTRIBUTE BY REPLICATION;
            INSERT INTO entries SELECT n / 100, n, n, 'payment', 1 FROM generate_series(0, 1999) n;
            INSERT INTO rates SELECT n, n, 1 FROM generate_series(0, 449999) n""")
        connection.execute("ANALYZE")
        if is_control:
            connection.execute("SET min_parallel_table_rows = 0")
        first_id, second_id = [account_id for account_id in range(20) if find_group(connection, account_id) == 0][:2]
        query = f"SELECT sum(amount * rate) FROM entries JOIN rates USING (minute) WHERE account_id IN ({first_id}, {second_id}) GROUP BY kind"
        assert fetch_value(connection, query) == 200
        assert connection.execute(query.replace(f"IN ({first_id}, {second_id})", "= ANY (%s::bigint[])"), [[]]).fetchall() == []
        for node in cluster.get_nodes(group=1):
            cluster.send_signal(node, signal.SIGKILL)
        connection.execute("SET statement_timeout = '8s'")
        try:
            total = fetch_value(connection, query)
        except psycopg.Error as error:
            return [f"expected 200 while group 1 is down, got {error.sqlstate}: {error}"]
    return [] if total == 200 else [f"expected 200, got {total}"]


run_reproduction(reproduce)
