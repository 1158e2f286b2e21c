"""A view's column with a text, jsonb or array result fails for rows that a join excludes.

Open: see the known issues in README.md.
Severity: needless failure
Trigger: plain use
Promise: Q1
Expected: the joined row, as in PostgreSQL 15, whose manual does not guarantee this order of evaluation.
Got: 22P02.
Cause: CatchEarlyErrors() and PullUpColumns() (src/sql/planner/late_evaluation.cc) skip a column whose result can be large.
Repeats: every run.
"""

import sql_support
import support

SETUP = """
CREATE TABLE events (id int PRIMARY KEY, body text, tags text);
CREATE TABLE settlements (code int);
CREATE VIEW parsed AS SELECT id, body::jsonb AS document, body::jsonb->>'amount' AS amount, tags::int[] AS tag_ids FROM events;
INSERT INTO events VALUES (1, '{"amount": 5}', '{7}');
INSERT INTO settlements VALUES (2);
"""


def reproduce(is_control):
    setup = SETUP + ("" if is_control else "INSERT INTO events VALUES (2, 'unknown', 'unknown')")
    return sql_support.check_cases(setup, [
        [(f"SELECT {column} FROM parsed JOIN settlements ON code = id + 1", [expected])]
        for column, expected in [("document", '{"amount": 5}'), ("amount", "5"), ("tag_ids", "{7}")]])


support.run_reproduction(reproduce)
