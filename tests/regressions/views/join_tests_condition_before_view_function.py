"""In an inner join, a WHERE condition precedes the filter of a view, a subquery or an ON clause, if that filter calls a function.

Severity: needless failure
Trigger: plain use
Promise: Q1, Q4
Expected: the rows of PostgreSQL 15, as without the join (the control).
Got: 22023, 22012 or 22P02 for a row that the view excludes.
Cause: JoinOrderer::Flatten() (src/sql/planner/join_ordering.cc) appends the inner conditions to the outer ones. DelayFallibleConjuncts()
  repairs that only for an inner condition without a function or cast: jsonb_typeof(), length() and int-to-numeric count as fallible.
Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 1 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE events (id int PRIMARY KEY, payload jsonb, quantity int, code text);
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO events VALUES (1, '[7]', 2, '12'), (2, '{}', 0, 'none');
INSERT INTO accounts VALUES (1), (2);
CREATE VIEW array_events AS SELECT * FROM events WHERE jsonb_typeof(payload) = 'array';
CREATE VIEW nonzero_events AS SELECT * FROM events WHERE quantity <> 0.0;
CREATE VIEW numeric_events AS SELECT * FROM events WHERE length(code) < 4;
"""
CONDITIONS = {
    "array_events": "jsonb_array_length(payload) + 1 > 1",
    "nonzero_events": "10 / quantity + 1 > 1",
    "numeric_events": "code::int > 1",
}


def reproduce(is_control):
    join = "" if is_control else "JOIN accounts USING (id)"
    return sql_support.check_cases(SETUP, [
        [(f"SELECT id FROM {view} {join} WHERE {condition}", ["1"])] for view, condition in CONDITIONS.items()
    ])


support.run_reproduction(reproduce)
