"""Whether two rows can exchange their unique keys depends on work_mem.

Severity: promise, minor
Trigger: plain use
Promise: Q1
Expected: success, because the final keys are unique. The manual of PostgreSQL 15 (CREATE TABLE,
    Non-Deferred Uniqueness Constraints): "The SQL standard says that uniqueness should be enforced
    only at the end of the statement". PostgreSQL itself checks each row.
"""

import sql_support
import support

SETUP = """
CREATE TABLE seats (hall int, id int, code int UNIQUE, PRIMARY KEY (hall, id));
INSERT INTO seats SELECT 1, n, n FROM generate_series(1, 900) n;
SET work_mem = '{}';
"""
STATEMENT = "UPDATE seats SET code = CASE WHEN id > 898 THEN 1799 - id ELSE -id END"


def reproduce(is_control):
    return sql_support.check_cases(SETUP.format("4MB" if is_control else "64kB"), [[(STATEMENT, "UPDATE 900")]])


support.run_reproduction(reproduce)
