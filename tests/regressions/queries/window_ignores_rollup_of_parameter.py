"""A window that partitions or sorts by a parameter does not see the NULL that ROLLUP gives that key in the total row.

Severity: wrong, minor
Trigger: plain use. A parameter is a select item, a key of a grouping set and a key of a window.
Promise: Q1
Expected: the total row is a partition of its own, as in PostgreSQL 15.
Got: it shares the partition of the subtotal, so a sum over the window is doubled.
Cause: ApplyGrouping() (src/sql/binder/bind_grouping.cc) recognizes a constant key by its address, and BindWindow() (bind_window.cc) does not
  replace its keys by the equal outputs.
Repeats: every run, also on 5a984fe, but not on 45c4b11. The control computes the window in an outer query.
"""

import operations_support
import support

QUERY = """SELECT %(label)s::text, sum(sum(amount)) OVER (PARTITION BY %(label)s::text)::int FROM payments
    GROUP BY ROLLUP (%(label)s::text) ORDER BY 1"""
CONTROL_QUERY = """SELECT label, sum(total) OVER (PARTITION BY label)::int
    FROM (SELECT %(label)s::text, sum(amount) FROM payments GROUP BY ROLLUP (1)) totals (label, total) ORDER BY 1"""


def fetch_rows(url, query):
    with support.connect(url) as connection:
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 10), (2, 20)")
        return connection.execute(query, {"label": "March"}).fetchall()


def reproduce(is_control):
    query = CONTROL_QUERY if is_control else QUERY
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as postgresql_url):
        expected, actual = (fetch_rows(url, query) for url in (postgresql_url, cluster.urls[0]))
    return [] if actual == expected else [f"expected {expected}, got {actual}"]


support.run_reproduction(reproduce)
