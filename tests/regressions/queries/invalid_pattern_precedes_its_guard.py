"""A match with an invalid constant pattern precedes an earlier conjunct that rejects every row.

Severity: needless failure, minor (a regression of "Test the conjuncts that cannot fail first")
Trigger: plain use
Promise: Q1
Expected: no rows, as in PostgreSQL 15 and in 7fa759d.
Got: 2201B or 22025.
Cause: AcceptsAnyFirstArgument() (src/sql/planner/late_evaluation.cc) assumes that a pattern without columns is valid.
Repeats: 3 of 3 runs; control (a guard without a function) 0 of 1; 7fa759d 0 of 1.
"""

import sql_support
import support

SETUP = "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'text');"
QUERY = "SELECT id FROM notes, LATERAL (SELECT FROM notes other WHERE {} AND notes.body {} LIMIT 1) matches"


def reproduce(is_control):
    guard = "notes.body > 'z'" if is_control else "length(notes.body) > 100"
    return sql_support.check_cases(SETUP, [[(QUERY.format(guard, match), [])] for match in ("~ '('", "LIKE '%\\'")])


support.run_reproduction(reproduce)
