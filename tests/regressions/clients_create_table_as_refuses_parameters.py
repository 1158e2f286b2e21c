"""CREATE TABLE AS and SELECT INTO fail when their query has a bound parameter.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q1, Q2, C1
Expected: The table is created with the selected row, as in PostgreSQL; or 0A000 with the feature's name.
Got: 42P02, there is no parameter $1.
Cause: src/coordinator/session/cache/statement_cache.cc:70-75 does not find the query of a DDL statement, so no parameter is inferred,
    and src/coordinator/session/statement/utility_statements.cc:291 passes none of the portal's parameters to the DDL.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import psycopg

import support


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2)")
        cursor = psycopg.ClientCursor(connection) if is_control else connection.cursor()
        for statement in ["CREATE TABLE first_copy AS SELECT * FROM accounts WHERE id = %s",
                          "SELECT * INTO second_copy FROM accounts WHERE id = %s"]:
            try:
                if cursor.execute(statement, [1]).statusmessage != "SELECT 1":
                    violations.append(f"{statement}: command tag {cursor.statusmessage}, expected SELECT 1")
            except psycopg.Error as error:
                if error.sqlstate != "0A000":
                    violations.append(f"{statement}: {error.sqlstate} {error.diag.message_primary}")
    return violations


support.run_reproduction(reproduce)
