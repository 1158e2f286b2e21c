"""Grouping by a select list subquery that has an aggregate of the outer query fails with XX000 instead of 42803.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q1
Expected: 42803, as in PostgreSQL 15 and as for an aggregate outside a subquery.
Got: XX000, column "max" is not available in the plan.
Cause: src/sql/binder/bind_grouping.cc:71 looks for aggregates only in the key's own expression (binder.cc:203). That a key
  reuses the subquery that was bound for the select list, where aggregates are allowed, is a guess.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, amount int)")
        violations = []
        for group_key in ["max(amount)"] if is_control else ["max_amount", "1"]:
            query = f"SELECT (SELECT max(amount)) AS max_amount, count(*) FROM payments GROUP BY {group_key}"
            try:
                connection.execute(query)
                violations.append(f"{query}: no error")
            except psycopg.Error as error:
                if error.sqlstate not in ("42803", "0A000"):
                    violations.append(f"{query}: SQLSTATE {error.sqlstate}, {error}")
        return violations


support.run_reproduction(reproduce)
