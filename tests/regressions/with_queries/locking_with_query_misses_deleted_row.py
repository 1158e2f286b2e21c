"""A WITH query with FOR UPDATE returns no row if a later WITH query deletes that row, although the
statement reads it first. A statement that archives the row deletes it and archives nothing.

Severity: wrong
Trigger: plain use
Promise: Q1, Q6, G24. docs/query-execution.md says that a modifying WITH query runs first, but not
    that a locking read then skips its rows.
Expected: As in PostgreSQL, `locked` is read before the DELETE runs, and has the row.
Got: INSERT 0 0, and the row is in neither table; also from 45c4b11.
Cause: A modifying WITH query that the root reads is an initial step
    (src/sql/planner/plan_builder.cc), and the later lock skips the row that it has deleted.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE jobs (id int PRIMARY KEY, payload text);
CREATE TABLE archive (id int PRIMARY KEY, payload text);
INSERT INTO jobs VALUES (1, 'a');
"""
STATEMENT = """
WITH locked AS (SELECT * FROM jobs WHERE id = 1 {}),
    removed AS (DELETE FROM jobs WHERE id = 1 RETURNING id)
INSERT INTO archive SELECT locked.* FROM locked JOIN removed USING (id)
"""


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[
        (STATEMENT.format("" if is_control else "FOR UPDATE"), "INSERT 0 1"),
        ("TABLE jobs UNION ALL TABLE archive", ["1|a"]),
    ]])


support.run_reproduction(reproduce)
