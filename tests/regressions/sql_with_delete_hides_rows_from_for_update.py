"""A statement that reads rows FOR UPDATE, archives them, and deletes them in a WITH query deletes them without archiving them.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: Q1, Q6, G24
Expected: INSERT 0 2, and all 3 rows are in jobs or in archive.
Got: INSERT 0 0 without an error; rows 1 and 2 are in neither table.
Cause: src/sql/planner/plan_builder.cc:56,331 runs every modifying WITH query before the statement, as docs/query-execution.md
  says; PostgreSQL runs an unreferenced one last. src/sql/executor/write_operators.cc:165 then drops the rows that the same
  command has deleted. The order also decides which of two writes of one row wins.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE jobs (id int PRIMARY KEY, amount int);
CREATE TABLE archive (LIKE jobs);
INSERT INTO jobs VALUES (1, 10), (2, 20), (3, 30);
"""
CASES = [
    [
        ("WITH finished AS (SELECT * FROM jobs WHERE id <= 2 FOR UPDATE), removed AS (DELETE FROM jobs WHERE id <= 2) INSERT "
         "INTO archive SELECT * FROM finished",
         "INSERT 0 2"),
        ("SELECT id FROM jobs UNION ALL SELECT id FROM archive ORDER BY 1", ["1", "2", "3"]),
    ],
]
CONTROL_CASES = [
    [
        ("WITH finished AS (SELECT * FROM jobs WHERE id <= 2), removed AS (DELETE FROM jobs WHERE id <= 2) INSERT INTO "
         "archive SELECT * FROM finished",
         "INSERT 0 2"),
        ("SELECT id FROM jobs UNION ALL SELECT id FROM archive ORDER BY 1", ["1", "2", "3"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
