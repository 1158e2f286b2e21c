"""A ROLLUP returns NULL for a selected parameter that another expression has typed, where PostgreSQL 15 returns its value.

Severity: wrong, minor
Trigger: an untyped parameter is a select item and a grouping key, and a later select item, WHERE or HAVING gives it a type.
Promise: Q1
Expected: the rows of PostgreSQL 15, where the untyped select item does not match the typed key and keeps its value in the total row.
Got: NULL in the total row.
Cause: since 68409791, BindGroupBy() (src/sql/binder/bind_grouping.cc) calls RefreshParameter() on every output, even if the parameter had
  its type before the key was bound.
Repeats: every run. Not on 5a984fe or 45c4b11. The control uses a second parameter in the other expression.
"""

import operations_support
import support

QUERIES = ["SELECT %(unit)s, count(*) FROM events WHERE label <> %({0})s GROUP BY ROLLUP (%(unit)s)",
           "SELECT %(unit)s, date_trunc(%({0})s, created_at)::text, count(*) FROM events GROUP BY ROLLUP (%(unit)s, 2)"]


def fetch_results(url, queries):
    with support.connect(url) as connection:
        connection.execute("CREATE TABLE events (id int PRIMARY KEY, label text, created_at timestamp)")
        connection.execute("INSERT INTO events VALUES (1, 'a', '2024-01-01')")
        return [sorted(connection.execute(query, {"unit": "day", "other": "day"}), key=repr) for query in queries]


def reproduce(is_control):
    queries = [query.format("other" if is_control else "unit") for query in QUERIES]
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as postgresql_url):
        results = zip(queries, fetch_results(postgresql_url, queries), fetch_results(cluster.urls[0], queries))
    return [f"{query}: expected {expected}, got {actual}" for query, expected, actual in results if actual != expected]


support.run_reproduction(reproduce)
