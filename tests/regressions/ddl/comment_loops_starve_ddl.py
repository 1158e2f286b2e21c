"""Twelve sessions that repeat COMMENT on their own tables make DDL on another table fail with 40001.

Severity: needless failure
Trigger: continuous concurrent DDL
Promise: Q1 (D4 allows 40001 for the later of two concurrent DDL transactions)
Expected: each statement commits, as in PostgreSQL 15.
Got: 40001, after the automatic retries.
Cause: any two concurrent DDL transactions conflict, and a retry has no priority over a shorter transaction.
Repeats: every run.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import sql_support
import support

SESSION_COUNT = 12
STATEMENTS = ["ALTER TABLE accounts ADD COLUMN note text", "CREATE INDEX ON accounts (balance)", "ALTER TABLE accounts ALTER balance TYPE numeric"]


def repeat_comment(url, table_name, stop_event):
    with support.connect(url) as connection:
        statement_count = 0
        while not stop_event.is_set():
            statement_count += 1
            result = sql_support.execute_statement(connection, f"COMMENT ON TABLE {table_name} IS '{statement_count}'")
            assert result in ("COMMENT", "ERROR 40001"), result


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster, ThreadPoolExecutor(SESSION_COUNT) as executor:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        for index in range(SESSION_COUNT):
            connection.execute(f"CREATE TABLE commented_{index} (id int)")
        stop_event = threading.Event()
        futures = [executor.submit(repeat_comment, cluster.urls[index % 2], f"commented_{index}", stop_event)
                   for index in range(0 if is_control else SESSION_COUNT)]
        try:
            connection.execute("INSERT INTO accounts SELECT id, id FROM generate_series(1, 10000) id")
            for statement in STATEMENTS:
                result = sql_support.execute_statement(connection, statement)
                if result.startswith("ERROR"):
                    return [f"{statement} gave {result}"]
            return []
        finally:
            stop_event.set()
            for future in futures:
                future.result()


support.run_reproduction(reproduce)
