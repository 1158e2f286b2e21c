"""A window is refused if its PARTITION BY and ORDER BY share an untyped parameter.

Severity: needless failure
Trigger: plain use. A later select item or WHERE determines the parameter's type, and the window's ORDER BY alone cannot.
Promise: Q1
Expected: the rows that PostgreSQL 15, 5a984fe and 45c4b11 return.
Got: 42883 or 42725.
Cause: since 85efc4e2, BindWindow() (src/sql/binder/bind_window.cc) binds ORDER BY before PARTITION BY, so the first pass fails at the
  parameter's first use. has_reused_untyped_parameter_ is then still false, and BindQuery() (binder.cc) skips the inference pass.
Repeats: every run. The control casts the parameter.
"""

import psycopg

import support

QUERIES = [
    "SELECT rank() OVER (PARTITION BY due < {0} ORDER BY due > {0} - interval '1 day'), due - {0} FROM invoices",
    "SELECT rank() OVER (PARTITION BY due < {0} ORDER BY abs(extract(epoch FROM due) - extract(epoch FROM {0}))) FROM invoices WHERE due <> {0}",
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE invoices (id int PRIMARY KEY, due timestamp); INSERT INTO invoices VALUES (1, '2024-01-01')")
        for template in QUERIES:
            query = template.format("%(day)s::timestamp" if is_control else "%(day)s")
            try:
                actual = support.fetch_value(connection, query, {"day": "2024-01-15"})  # psycopg sends a str without a type.
            except psycopg.ProgrammingError as error:
                actual = error.sqlstate
            if actual != 1:
                violations.append(f"{query}: expected 1, got {actual}")
    return violations


support.run_reproduction(reproduce)
