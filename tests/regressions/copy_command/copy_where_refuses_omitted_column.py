"""COPY FROM fails with 42703 if its WHERE condition reads a column that its column list omits.

Severity: promise
Trigger: plain use
Promise: C12, Q1
Expected: the condition sees the column's default, as in PostgreSQL 15.
Got: 42703.
Cause: src/sql/binder/bind_insert.cc:364 binds the condition over the input columns, before CompleteRow() adds the defaults.
Repeats: 4 of 4 runs; control 0 of 1.
"""

import psycopg

import support


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE payments (id int, fee int DEFAULT 5)")
        for condition, expected in [("fee = 5", 1), ("fee IS NULL", 0)]:
            cursor = connection.cursor()
            try:
                with cursor.copy(f"COPY payments ({'id, fee' if is_control else 'id'}) FROM STDIN WHERE {condition}") as copy:
                    copy.write_row((1, 5) if is_control else (1,))
                actual = cursor.rowcount
            except psycopg.Error as error:
                actual = f"SQLSTATE {error.sqlstate}"
            if actual != expected:
                violations.append(f"WHERE {condition} gave {actual}; expected a row count of {expected}")
    return violations


support.run_reproduction(reproduce)
