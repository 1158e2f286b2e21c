"""A match with an invalid pattern that the planner does not check precedes an earlier conjunct that rejects every row.

Severity: needless failure, minor (a regression of "Test the conjuncts that cannot fail first")
Trigger: plain use
Promise: Q1
Expected: no rows, as in PostgreSQL 15.
Got: 2201B.
Cause: HasInvalidPattern() (src/sql/planner/late_evaluation.cc) assumes that a parameter is a valid pattern, and so is a regular
  expression with a backslash, a bound, a named class or over 100 bytes, which can be too expensive to compile during planning.
"""

import sql_support
import support

SETUP = "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'text');"
QUERY = "SELECT id FROM notes, LATERAL (SELECT FROM notes other WHERE {} AND notes.body {} LIMIT 1) matches"


def reproduce(is_control):
    guard = "notes.body > 'z'" if is_control else "length(notes.body) > 100"
    return sql_support.check_cases(SETUP, [[(QUERY.format(guard, match), [])] for match in ("~ '(a{2}'", r"~ '(\w'")])


support.run_reproduction(reproduce)
