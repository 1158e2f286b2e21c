"""Two rows can exchange their unique keys in an UPDATE whose changed keys exceed work_mem.

Open: see the known issues in README.md.
Severity: promise, minor
Trigger: plain use
Promise: Q1
Expected: 23505, as in PostgreSQL 15.
Got: the statement succeeds. Its final rows are unique.
Cause: KeyCycleOperator (src/sql/executor/key_cycle_operator.cc) ignores the rows beyond its memory budget.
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
    return sql_support.check_cases(SETUP.format("4MB" if is_control else "64kB"), [[(STATEMENT, "ERROR 23505")]])


support.run_reproduction(reproduce)
