"""At READ COMMITTED, ON DELETE SET DEFAULT and ON UPDATE SET DEFAULT give 23503 if a reference commits while the statement waits.

Severity: promise
Trigger: rare use
Promise: D11, I1
Expected: as in PostgreSQL, and as with CASCADE and SET NULL, the statement succeeds and the new reference gets its default.
Got: 23503 "is still referenced", which no serial order gives and no client retries.
Cause: src/sql/planner/foreign_keys.cc:613 (BuildRemovalCheck). A reference that the action has missed under the statement's snapshot gives the
  repeatable 40001 only if RemovesAllReferences(), which is false for SET DEFAULT. Snapshot isolation takes the same path.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import isolation_support
import support

SCHEMA = """
CREATE TABLE categories (id int PRIMARY KEY);
INSERT INTO categories VALUES (0), (1), (2);
CREATE TABLE products (id int PRIMARY KEY, category int DEFAULT 0 REFERENCES categories ON DELETE SET DEFAULT ON UPDATE SET DEFAULT);
"""


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        holder, waiter = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        holder.execute(SCHEMA)
        for key, waiter_sql in [(1, "DELETE FROM categories WHERE id = 1"), (2, "UPDATE categories SET id = 3 WHERE id = 2")]:
            error = isolation_support.run_beside_holder(holder, f"INSERT INTO products VALUES ({key}, {key})",
                                                        lambda: isolation_support.get_sql_state(lambda: waiter.execute(waiter_sql)), is_control)
            category = support.fetch_value(holder, f"SELECT category FROM products WHERE id = {key}")
            if error or category != 0:
                violations.append(f"{waiter_sql} gave {error}; the product's category is {category}, expected 0")
        error = isolation_support.get_sql_state(lambda: waiter.execute("DELETE FROM categories WHERE id = 0"))
        if not (error or "").startswith("23503"):
            violations.append(f"the deletion of the default category gave {error}, expected 23503")
    return violations


support.run_reproduction(reproduce)
