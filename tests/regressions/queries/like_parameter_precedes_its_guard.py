"""A LIKE whose variable pattern ends with a backslash precedes an earlier conjunct on the same row.

Open: see the known issues in README.md.
Severity: needless failure, minor
Trigger: plain use
Promise: Q1
Expected: no rows, as in PostgreSQL 15.
Got: 22025.
Cause: AcceptsAnyFirstArgument() (src/sql/planner/late_evaluation.cc) assumes that a pattern which is not a constant is valid.
"""

import sql_support
import support

SETUP = """
CREATE TABLE notes (id int PRIMARY KEY, body text);
INSERT INTO notes VALUES (1, 'text');
"""
QUERY = r"PREPARE search (text) AS SELECT id FROM notes WHERE {} AND lower(body) LIKE $1; EXECUTE search ('t\')"


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[(QUERY.format("body > 'z'" if is_control else "length(body) > 100"), [])]])


support.run_reproduction(reproduce)
