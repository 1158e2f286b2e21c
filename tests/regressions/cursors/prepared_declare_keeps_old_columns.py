"""After ALTER TABLE, a prepared DECLARE returns values under other columns' names or with wrong digits, or crashes the coordinator.

Severity: wrong, crash
Trigger: plain use
Promise: C6, C7, Q1
Expected: the cursor has the table's current columns and values, as in PostgreSQL 15. (45c4b11 gave 0A000.)
Got: if DECLARE is not its transaction's first query, FETCH describes and encodes the new rows with the old names and types. `fee` shows the
balance; a binary cursor returns a bigint of 5000000000 as 705032704; after ADD COLUMN, WriteDataRow() reads beyond `types`.
A change of search_path to a schema whose table has another column order has the same effect. psycopg and JDBC prepare a statement by
themselves after five executions, and asyncpg at the first.
Cause: Run(DeclareCursor) (src/coordinator/session/statement/utility_statements.cc:205) copies plan->result before StartQuery() calls
RefreshPlan(), and HasSameResult() (query/query_execution.cc:49) accepts every change for a cursor. Only a transaction's first query is
refreshed earlier, in MustWaitBeforeFirstQuery().
Repeats: 3 of 3 runs; control, which does not prepare DECLARE, 0 of 1.
"""

import datetime

import psycopg

import support

# The change, the cursor's options, and the expected row.
CASES = [
    ("ALTER TABLE accounts DROP fee, ADD fee int DEFAULT 3", "", {"id": 1, "fee": 3, "balance": 1000}),
    ("CREATE SCHEMA tenant; CREATE TABLE tenant.accounts AS SELECT id, balance, fee FROM accounts; SET search_path = tenant", "",
     {"id": 1, "fee": 2, "balance": 1000}),
    ("ALTER TABLE accounts ALTER balance TYPE bigint USING 5000000000", "BINARY", {"id": 1, "fee": 2, "balance": 5000000000}),
    ("ALTER TABLE accounts ADD tags text[] DEFAULT '{a}', ADD opened date DEFAULT '2020-01-01', ADD note text DEFAULT 'q'", "",
     {"id": 1, "fee": 2, "balance": 1000, "tags": ["a"], "opened": datetime.date(2020, 1, 1), "note": "q"}),
]


def fetch_row(connection, cursor_options, is_prepared):
    with connection.transaction():
        connection.execute("SELECT count(*) FROM accounts")
        connection.execute(f"DECLARE report {cursor_options} CURSOR FOR SELECT * FROM accounts", prepare=is_prepared)
        result = connection.execute("FETCH report", binary=bool(cursor_options), prepare=False)
        return {column.name: value for column, value in zip(result.description, result.fetchone())}


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        for change, cursor_options, expected in CASES:
            connection = support.connect(cluster.urls[0])
            connection.execute("DROP TABLE IF EXISTS accounts; CREATE TABLE accounts (id int PRIMARY KEY, fee int, balance int)")
            connection.execute("INSERT INTO accounts VALUES (1, 2, 1000)")
            fetch_row(connection, cursor_options, not is_control)
            connection.execute(change)
            try:
                actual = fetch_row(connection, cursor_options, not is_control)
            except psycopg.Error as error:
                actual = str(error)
            if actual != expected:
                violations.append(f"after {change}: expected {expected}, got {actual}")
    return violations


support.run_reproduction(reproduce)
