"""Whether an upsert can take a global key that a WITH query releases depends on the reads of that query.


Severity: promise, minor, in an order that PostgreSQL documents as unpredictable
Trigger: plain use
Promise: Q1
Expected: success, because the final keys are unique. The manual of PostgreSQL 15 (CREATE TABLE,
    Non-Deferred Uniqueness Constraints): "The SQL standard says that uniqueness should be enforced
    only at the end of the statement". PostgreSQL itself checks each row.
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
    return sql_support.check_cases(SETUP, [[(STATEMENT.format(increment), ["5|20|9", "3|330|3", "4|340|4"])]])


support.run_reproduction(reproduce)
