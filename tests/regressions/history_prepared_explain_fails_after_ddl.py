"""A prepared EXPLAIN fails with 0A000 after a column is added to its table, although its own result column is unchanged.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: C6
Expected: the statement is planned again and returns its one text column, as PostgreSQL 15 does.
Got: 0A000 "cached plan must not change result type".
Cause: RefreshPlan (src/coordinator/session/query/query_execution.cc:128) compares the columns of the explained query, which the
client never receives. This is inferred from the message.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        connection.execute("EXPLAIN SELECT * FROM accounts", prepare=True)
        if not is_control:
            support.connect(cluster.urls[0]).execute("ALTER TABLE accounts ADD COLUMN balance int")
        try:
            connection.execute("EXPLAIN SELECT * FROM accounts", prepare=True)
        except psycopg.Error as error:
            return [f"the prepared EXPLAIN failed with {error.sqlstate}: {error}"]
        return []


support.run_reproduction(reproduce)
