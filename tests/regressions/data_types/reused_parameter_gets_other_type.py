"""An untyped parameter that two clauses use gets another type than in PostgreSQL, so an UPDATE stores another value.

Severity: wrong
Trigger: plain use. One clause combines the parameter with an integer, and the other with a numeric.
Promise: Q1
Expected: the type from the clause that PostgreSQL 15 analyzes first. It takes RETURNING before SET, ORDER BY before GROUP BY, and window
  definitions after the select list. The UPDATE then stores 8, which is 7.5 rounded.
Got: the type from the other clause. The UPDATE divides integers and stores 7, and the queries give 22P02 for 1.5.
Cause: the first use that is bound decides the type. src/sql/binder/bind_modification.cc:114 binds SET first, bind_select.cc:130 binds GROUP BY
  first, and BindWindowCall() binds a definition with its call.
Repeats: 3 of 3 runs; control, which casts the parameter to numeric, 0 of 1. Both 5a984fe and 45c4b11 have the bug.
"""

import psycopg

import support

CASES = [
    ("SELECT count(*) FROM accounts GROUP BY balance, points * {0} ORDER BY balance * {0}", "1.5", "1"),
    ("SELECT rank() OVER (ORDER BY points * {0}), balance * {0} FROM accounts", "1.5", "1"),
    ("UPDATE accounts SET points = points * {0} / 100 RETURNING points, balance * {0} / 100", "75", "8"),
]


def check_server(url, is_control):
    connection = support.connect(url)
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(12, 2), points int)")
    connection.execute("INSERT INTO accounts VALUES (1, 100, 10)")
    violations = []
    for template, rate, expected in CASES:
        statement = template.format("%(rate)s::numeric" if is_control else "%(rate)s")
        try:
            actual = str(support.fetch_value(connection, statement, {"rate": rate}))  # psycopg sends a str without a type.
        except psycopg.DataError as error:
            actual = error.sqlstate
        if actual != expected:
            violations.append(f"{statement} with {rate}: expected {expected}, got {actual}")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
