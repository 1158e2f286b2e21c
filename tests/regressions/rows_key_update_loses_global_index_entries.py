"""After an UPDATE that renumbers primary keys, queries through a global unique index miss rows that have a NULL key column.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: Q1, Q13, D14, P1
Expected: with UNIQUE (customer_id, closed_on), WHERE customer_id = 7 finds all 10 rows after UPDATE ... SET id = id - 1.
Got: it finds 8 rows, permanently (3,767 of 5,000 in a larger table), and `cluster verify` reports the missing entries.
Cause: src/sql/planner/row_changes.cc:212-215 deletes and inserts global entries batch by batch. An entry with a NULL ends
  with the row key, so one row's new entry can equal another row's old entry. write_operators.cc:26 ignores the duplicate
  insertion, and a later batch then deletes the entry.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support

ROW_COUNT = 10


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE cards (id int PRIMARY KEY, customer_id int, closed_on date, UNIQUE (customer_id, closed_on))")
        connection.execute(f"INSERT INTO cards SELECT id, 7, NULL FROM generate_series(1, {ROW_COUNT}) id")
        connection.execute(f"UPDATE cards SET id = id - {ROW_COUNT if is_control else 1}")
        violations = []
        row_count = support.fetch_value(connection, "SELECT count(*) FROM cards WHERE customer_id = 7")
        if row_count != ROW_COUNT:
            violations.append(f"WHERE customer_id = 7 finds {row_count} rows, expected {ROW_COUNT}")
        verification = cluster.run_command("verify", check=False)
        if verification.returncode != 0:
            violations.append(f"cluster verify: {verification.stdout.strip()}")
        return violations


support.run_reproduction(reproduce)
