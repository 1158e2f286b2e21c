"""In an ON condition, a stable call without columns, such as current_tenant(), runs for every row or pair of rows, and cannot be a key of an index or a join.

Severity: promise
Trigger: plain use
Promise: docs/functions.md: "In a condition or in UPDATE ... SET, a stable call without columns runs once, before the statement reads a row"
Expected: one call, as documented, and as for the same condition in WHERE. PostgreSQL, which promises no count, makes 3,001, 2 and 6,001 calls.
Got: ON e.id = f() fetches the whole table and calls f() for each row, each time with a query. ON a.id = b.id + f() is a nested loop with a
  call for each pair: 9 million calls for two tables of 3,000 rows.
Cause: src/sql/planner/normalization.cc:248 (ExtractSessionValues) rewrites only Filter and Update nodes, not the conditions of Join nodes.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import support

SCHEMA = """
CREATE TABLE settings (id int PRIMARY KEY, tenant int);
CREATE TABLE entries (id int PRIMARY KEY, tenant int);
INSERT INTO settings VALUES (1, 1);
INSERT INTO entries SELECT g, g % 3 FROM generate_series(1, 3000) g;
CREATE FUNCTION get_tenant() RETURNS int LANGUAGE plpgsql STABLE AS $$
BEGIN RAISE NOTICE 'called'; RETURN (SELECT tenant FROM settings WHERE id = 1); END $$;
SET statement_timeout = '5s';
"""
CONDITIONS = [("a.id = b.id AND b.tenant = get_tenant()", 1000), ("b.id = get_tenant()", 3000), ("a.id = b.id + get_tenant()", 2999)]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        notices = []
        connection.add_notice_handler(lambda _: notices.append(None))
        for condition, expected_count in CONDITIONS:
            query = f"SELECT count(*) FROM entries a {', entries b WHERE' if is_control else 'JOIN entries b ON'} {condition}"
            notices.clear()
            try:
                result = support.fetch_value(connection, query)
            except psycopg.Error as error:
                result = f"ERROR {error.sqlstate}"
            if (result, len(notices)) != (expected_count, 1):
                violations.append(f"{query}: expected {expected_count} with 1 call, got {result} with {len(notices)} calls")
        for kind, expected_count in [] if is_control else [("LEFT", 3000), ("RIGHT", 3000), ("FULL", 5000)]:
            notices.clear()
            result = support.fetch_value(connection, f"SELECT count(*) FROM entries a {kind} JOIN entries b ON {CONDITIONS[0][0]}")
            if (result, len(notices)) != (expected_count, 1):
                violations.append(f"{kind} JOIN: expected {expected_count} with 1 call, got {result} with {len(notices)} calls")
    return violations


support.run_reproduction(reproduce)
