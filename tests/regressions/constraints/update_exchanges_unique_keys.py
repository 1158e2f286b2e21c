"""Whether the rows of an UPDATE or upsert can exchange their unique keys depends on the plan.

Severity: promise
Trigger: plain use
Promise: Q1
Expected: success, because the final keys are unique. The manual of PostgreSQL 15 (CREATE TABLE,
    Non-Deferred Uniqueness Constraints): "The SQL standard says that uniqueness should be enforced
    only at the end of the statement". PostgreSQL itself checks each row.
"""

import sql_support
import support

SETUP = """
CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE);
INSERT INTO seats SELECT number, number FROM generate_series(1, 6) number;
"""


def reproduce(is_control):
    exchanges = [] if is_control else [
        "UPDATE seats SET id = 7 - id", "UPDATE seats SET id = id % 6 + 1",
        "UPDATE seats SET code = 3 - code WHERE code IN (1, 2)",
        "INSERT INTO seats SELECT id, 3 - code FROM seats WHERE code IN (1, 2) ON CONFLICT (id) DO UPDATE SET code = excluded.code"]
    return sql_support.check_cases(SETUP, [
        list(zip(exchanges, ["UPDATE 6", "UPDATE 6", "UPDATE 2", "INSERT 0 2"])), [("UPDATE seats SET id = id - 1", "UPDATE 6")]])


support.run_reproduction(reproduce)
