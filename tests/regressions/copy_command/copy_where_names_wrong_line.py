"""A constraint error of COPY FROM with WHERE names a line that does not have the rejected row.

Severity: wrong error context
Trigger: plain use
Promise: C12
Expected: line 4, as in PostgreSQL 15.
Got: line 2. 7fa759d fails too.
Cause: the line is derived from failed_row_index, which counts only the rows that pass the condition.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster() as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        try:
            with connection.cursor().copy(f"COPY payments FROM STDIN WHERE id > {0 if is_control else 2}") as copy:
                copy.write("1\n2\n3\n3\n")
        except psycopg.errors.UniqueViolation as error:
            return [] if "line 4" in (error.diag.context or "") else [f"expected line 4, got {error.diag.context}"]
    return ["COPY accepted a duplicate key"]


support.run_reproduction(reproduce)
