"""COPY stores midnight for the timestamp 2024-03-04-10:30:15.

Severity: wrong
Trigger: plain use. A hyphen joins the date and a time before 16:00, as in the output of `date +%F-%T`.
Promise: Q1, C12
Expected: 22007, as in PostgreSQL 15, or else the time 10:30:15.
Got: COPY 1. The timestamp column has 00:00:00, and the timestamptz column midnight at the offset -10:30:15. Literals and parameters share the parser.
Cause: ParseToken() (src/sql/types/datetime_parser.cc:95) takes a hyphen directly after a complete date for the sign of an offset. If the
  date has hyphens itself, PostgreSQL reads a fourth date field there, and refuses it.
Repeats: 3 of 3 runs; control, with a space before the time, 0 of 1. Both 5a984fe and 45c4b11 have the bug.
"""

import psycopg

import support


def check_server(url, is_control):
    text = "2024-03-04 10:30:15" if is_control else "2024-03-04-10:30:15"
    connection = support.connect(url)
    connection.execute("SET TIME ZONE 'Europe/Berlin'")
    connection.execute("CREATE TABLE payments (id int PRIMARY KEY, local_time timestamp, booked_at timestamptz)")
    try:
        with connection.cursor().copy("COPY payments FROM STDIN (FORMAT csv)") as copy:
            copy.write(f"1,{text},{text}\n")
    except psycopg.errors.InvalidDatetimeFormat:
        return [f"{text} was refused"] if is_control else []
    times = connection.execute("SELECT local_time::time::text, booked_at::time::text FROM payments").fetchone()
    return [f"{text}: expected 22007 or the time 10:30:15, got {time}" for time in times if time != "10:30:15"]


def check_released_view(url):
    """A view from a backup of a release must keep its meaning."""
    connection = support.connect(url)
    connection.execute("""CREATE VIEW released WITH (legacy_syntax) AS
        SELECT '2024-03-04-05:00' = timestamptz '2024-03-04 05:00+00' AS scalar_matches,
        '{2024-03-04-05,NULL}' = '{2024-03-04 05:00+00,NULL}'::timestamptz[] AS array_matches, 'today-1' <= current_date AS word_matches""")
    row = connection.execute("TABLE released").fetchone()
    return [] if all(row) else [f"the view returns {row}; expected only true"]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control) + check_released_view(cluster.urls[0])


support.run_reproduction(reproduce)
