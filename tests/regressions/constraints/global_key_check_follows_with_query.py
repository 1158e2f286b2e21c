"""An upsert takes a global unique key that a WITH query releases only for a later row.

Open: see the known issues in README.md.

Severity: promise, minor, in an order that PostgreSQL documents as unpredictable
Trigger: plain use
Promise: Q1
Expected: 23505 for the first row, as in PostgreSQL 15.
Got: the statement succeeds. Its final rows are unique.
Cause: probably, DO UPDATE of the second row starts the query before the follow-ups of AddUpsert()
    (src/sql/planner/modification_nodes.cc) have written the global index entry of the first row.
Repeats: every run; the control (the query is not read) passes. 5a984fe passes, and 45c4b11 passes.
"""

import sql_support
import support

SETUP = """
CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, amount int);
INSERT INTO items SELECT n, n * 10, n FROM generate_series(1, 4) n;
"""
STATEMENT = """WITH moved AS (UPDATE items SET code = code - 10 WHERE id < 3 RETURNING *)
    INSERT INTO items VALUES (5, 20, 9), (3, 30, 9), (4, 40, 9) ON CONFLICT (id) DO UPDATE SET code = items.code + 300 + {} RETURNING *"""


def reproduce(is_control):
    increment = "0" if is_control else "(SELECT count(*) FROM moved WHERE moved.id = items.id)"
    return sql_support.check_cases(SETUP, [[(STATEMENT.format(increment), "ERROR 23505")]])


support.run_reproduction(reproduce)
