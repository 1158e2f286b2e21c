"""After a policy's function has been made VOLATILE, a query still calls it once instead of for each row.

Severity: wrong
Trigger: rare use
Promise: docs/functions.md lists VOLATILE and ALTER FUNCTION as supported
Expected: as in PostgreSQL, 2 of 4 rows, because the function accepts every second call.
Got: 4 rows.
Cause: MakeRoutineCall() (src/sql/catalog/routine_calls.cc:45) stores the volatility in the expression, as for
  default_keeps_old_volatility.py. The fix must cover every expression of VisitStoredExpressions(), not only the defaults.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support

SCHEMA = """
CREATE ROLE reader;
CREATE SEQUENCE calls;
CREATE FUNCTION is_sampled() RETURNS boolean {volatility} LANGUAGE sql AS $$ SELECT nextval('calls') % 2 = 1 $$;
CREATE TABLE entries (id int PRIMARY KEY);
INSERT INTO entries VALUES (1), (2), (3), (4);
ALTER TABLE entries ENABLE ROW LEVEL SECURITY;
CREATE POLICY sample ON entries USING (is_sampled());
GRANT ALL ON entries, calls TO reader;
"""


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA.format(volatility="VOLATILE" if is_control else "STABLE"))
        connection.execute("ALTER FUNCTION is_sampled() VOLATILE")
        connection.execute("SET ROLE reader")
        row_count = support.fetch_value(connection, "SELECT count(*) FROM entries")
    return [] if row_count == 2 else [f"the policy accepted {row_count} of 4 rows, expected 2"]


support.run_reproduction(reproduce)
