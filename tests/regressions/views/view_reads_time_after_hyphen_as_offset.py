"""A new view returns midnight for the literal 2024-03-04-10:30:15.

Severity: wrong
Trigger: plain use. A hyphen joins the date and the time of a literal in CREATE VIEW.
Promise: Q1
Expected: 22007, as in PostgreSQL 15 and outside views, or else the time 10:30:15.
Got: 00:00:00.
Cause: CoerceUnknown() (src/sql/expression/coercion.cc) applies SeparateDateOffset() in every view, and not only in those of releases.
"""

import psycopg

import support


def reproduce(is_control):
    separator = " " if is_control else "-"
    with support.start_cluster(1, 1) as cluster, support.connect(cluster.urls[0]) as connection:
        try:
            connection.execute(f"CREATE VIEW cutoff AS SELECT timestamp '2024-03-04{separator}10:30:15' AS booked_at")
        except psycopg.errors.InvalidDatetimeFormat:
            return []
        value = support.fetch_value(connection, "SELECT booked_at::text FROM cutoff")
        return [] if value == "2024-03-04 10:30:15" else [f"the view returns {value}"]


support.run_reproduction(reproduce)
