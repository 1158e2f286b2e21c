"""The total row of a ROLLUP over an untyped parameter has the parameter's value instead of NULL.

Severity: wrong, minor
Trigger: plain use. The same parameter without a type is a select item and a grouping key.
Promise: Q1
Expected: NULL in the total row, as in PostgreSQL 15.
Got: the parameter's value, so the total looks like a duplicate of the subtotal.
Cause: ApplyGrouping() (src/sql/binder/bind_grouping.cc) recognizes a constant key by its address. BindKey() makes the key text while the
  select item stays untyped, so BindGroupBy() finds no equal output whose address the key could take.
Repeats: every run, also on 5a984fe, but not on 45c4b11. The control casts the parameter to text.
"""

import psycopg

import support

QUERY = "SELECT {0}, sum(amount) FROM payments GROUP BY ROLLUP ({0}) ORDER BY 1"
EXPECTED_ROWS = [("March", 30), (None, 30)]


def reproduce(is_control):
    query = QUERY.format("%(label)s::text" if is_control else "%(label)s")
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 10), (2, 20)")
        try:
            actual = connection.execute(query, {"label": "March"}).fetchall()  # psycopg sends a str without a type.
        except psycopg.ProgrammingError as error:
            actual = error.sqlstate
    return [] if actual == EXPECTED_ROWS else [f"{query}: expected {EXPECTED_ROWS}, got {actual}"]


support.run_reproduction(reproduce)
