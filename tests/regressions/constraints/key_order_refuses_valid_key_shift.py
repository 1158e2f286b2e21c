"""Beside an on-demand WITH query, an UPDATE that shifts a unique column fails if the primary key has another order.


Severity: needless failure, minor
Trigger: plain use
Promise: Q1
Expected: the positions decrease by 1, as in PostgreSQL 15, where insertion order and the index on position both permit it.
Got: 23505.
Cause: OrderKeyUpdates() (src/sql/planner/modification_order.cc) reads the rows in primary key order, and CheckKeyCycles::is_ordered
    refuses a key that a later row releases. That assumes that the rows were inserted in primary key order.
Repeats: every run; the control (ascending IDs) passes. 5a984fe passes, and 45c4b11 fails.
"""

import sql_support
import support

SETUP = """
CREATE TABLE items (id int PRIMARY KEY, position int UNIQUE, version int);
CREATE TABLE lists (id int PRIMARY KEY, version int);
INSERT INTO lists VALUES (1, 1);
"""
RESET_STATEMENT = "TRUNCATE items; INSERT INTO items SELECT {}, n, 0 FROM generate_series(1, 6) n"
STATEMENTS = [
    ("""WITH deleted AS (DELETE FROM items WHERE position = 2 RETURNING id)
        UPDATE items SET position = position - 1 WHERE position > 2 AND (id = 0 OR EXISTS (TABLE deleted))""", "UPDATE 4"),
    ("""WITH updated AS (UPDATE lists SET version = version + 1 RETURNING version), unread AS (DELETE FROM lists WHERE id = 5)
        UPDATE items SET position = position - 1, version = (TABLE updated)""", "UPDATE 6"),
]


def reproduce(is_control):
    reset_step = (RESET_STATEMENT.format("n" if is_control else "7 - n"), "INSERT 0 6")
    return sql_support.check_cases(SETUP, [[reset_step, step] for step in STATEMENTS])


support.run_reproduction(reproduce)
