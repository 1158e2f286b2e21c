"""An index on an IMMUTABLE function that casts text to a date could lose entries if it accepted text that depends on the session.

Severity: wrong
Trigger: rare use
Promise: Q2
Expected: 22007 for such text. Any other text has the same key in every session, also after a restore.
Got: 0A000 for the index itself, before the fix of index_on_immutable_wrapper_is_refused.
Cause: the cast depends on DateStyle, the time zone and the time.
"""

import support
import upgrade_support
from sql_support import execute_statement

SETUP = """
CREATE TABLE events (id int PRIMARY KEY, day text, instant text);
CREATE FUNCTION parse_day(text) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
CREATE FUNCTION parse_instant(text) RETURNS timestamptz IMMUTABLE LANGUAGE sql AS 'SELECT $1::timestamptz';
INSERT INTO events VALUES (1, '2026-04-03', '2026-04-03 10:00Z')"""
INDEXES = "CREATE UNIQUE INDEX ON events (parse_day(day)); CREATE UNIQUE INDEX ON events (parse_instant(instant))"
STEPS = [
    ("SET DateStyle = 'ISO, DMY'; SET TimeZone = 'Asia/Tokyo'", "SET"),
    *((f"INSERT INTO events (id, day) VALUES (2, '{text}')", "ERROR 22007") for text in ["03/04/2026", "01-01-02", "today"]),
    *((f"INSERT INTO events (id, instant) VALUES (2, '{text}')", "ERROR 22007") for text in ["2026-04-03 10:00", "now"]),
    ("INSERT INTO events (id, day) VALUES (2, 'April 3, 2026') ON CONFLICT (parse_day(day)) DO NOTHING", "INSERT 0 0"),
    ("INSERT INTO events (id, instant) VALUES (2, '2026-04-03 19:00+09')", "ERROR 23505"),
    ("DELETE FROM events", "DELETE 1"),
    ("INSERT INTO events VALUES (2, '2026-04-03', '2026-04-03 10:00Z')", "INSERT 0 1"),
]


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SETUP)
        if is_control:
            return upgrade_support.check_round_trip(cluster, ["TABLE events"])
        if (result := execute_statement(connection, INDEXES)) != "CREATE INDEX":
            return [f"CREATE INDEX gave {result}"]
        violations = upgrade_support.check_round_trip(cluster, ["TABLE events"])
        for target in (connection, support.connect(upgrade_support.replace_database(cluster.urls[0], "restored"))):
            violations += [f"{statement} gave {actual}; expected {expected}" for statement, expected in STEPS
                           if (actual := execute_statement(target, statement)) != expected]
        cluster.run_command("verify")
        return violations


support.run_reproduction(reproduce)
