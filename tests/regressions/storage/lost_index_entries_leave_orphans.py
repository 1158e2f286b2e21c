"""After an UPDATE that renumbers primary keys, ON DELETE CASCADE leaves rows without a parent.

Severity: loss
Trigger: plain use
Promise: D11
Expected: deleting the customer deletes all 10 of its cards.
Got: the DELETE commits, and some cards remain and reference no customer.
Cause: that of constraints/key_update_loses_global_index_entries. The action and the removal check
(src/sql/planner/foreign_keys.cc:350-369) both read the global index that has lost entries.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import support


def reproduce(is_control):
    with support.start_cluster() as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("""
            CREATE TABLE customers (id int PRIMARY KEY);
            CREATE TABLE cards (
                id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE CASCADE,
                closed_on date, UNIQUE (customer_id, closed_on));
            INSERT INTO customers VALUES (7);
            INSERT INTO cards SELECT id, 7, NULL FROM generate_series(1, 10) id""")
        connection.execute(f"UPDATE cards SET id = id - {10 if is_control else 1}")
        connection.execute("DELETE FROM customers WHERE id = 7")
        count = support.fetch_value(connection, "SELECT count(*) FROM cards")
        return [f"{count} cards reference no customer"] if count else []


support.run_reproduction(reproduce)
