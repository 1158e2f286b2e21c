"""An UPDATE or upsert whose rows exchange their unique keys succeeds where PostgreSQL gives 23505.

Severity: promise
Trigger: plain use
Promise: Q1
Expected: 23505, which PostgreSQL 15 gives in every row order unless the constraint is deferrable.
Got: the statement succeeds. Its final rows are unique.
Cause: AddFollowUps() in src/sql/planner/row_changes.cc deletes the moved rows and global entries of a batch before it inserts any.
Repeats: every run.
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
        [(statement, "ERROR 23505") for statement in exchanges], [("UPDATE seats SET id = id - 1", "UPDATE 6")]])


support.run_reproduction(reproduce)
