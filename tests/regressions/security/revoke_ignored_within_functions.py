"""After REVOKE SELECT, the role's open transaction still reads the table if the query is in a DO block or a function.

Open: see the known issues in README.md.
Severity: security
Trigger: plain use
Promise: S19 (a query needs its privileges in its snapshot and when it runs)
Expected: 42501, as for the same query outside a function, and as in PostgreSQL. The transaction has not read the table before.
Got: the card number, for as long as the transaction stays open. A DO block needs no privilege.
Cause: StartExecution() (query_execution.cc:382) skips CheckLatestPrivileges() within a computation, because such a query "belongs to a
  system view, whose reader has been checked". But every query of a function, a trigger or a DO block also runs within its caller's
  computation. CanFollowRowCounts() (:72) makes the same assumption, so such queries never follow the row counts.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import support

QUERY = "SELECT number FROM cards"
SCHEMA = f"""
CREATE ROLE analyst LOGIN PASSWORD 'analyst';
CREATE TABLE cards (id int PRIMARY KEY, number text);
INSERT INTO cards VALUES (1, '4111111111111111');
CREATE TABLE currencies (code text PRIMARY KEY);
GRANT SELECT ON currencies TO analyst;
CREATE FUNCTION get_number() RETURNS text LANGUAGE sql AS '{QUERY}';
CREATE FUNCTION get_stable_number() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN ({QUERY}); END';
"""
STATEMENTS = [f"DO $$ BEGIN RAISE NOTICE '%', ({QUERY}); END $$", "SELECT get_number()", "SELECT get_stable_number()"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute(SCHEMA)
        for statement in [QUERY] if is_control else STATEMENTS:
            administrator.execute("GRANT SELECT ON cards TO analyst")
            analyst = support.connect(cluster.urls[0], user="analyst", password="analyst")
            notices = []
            analyst.add_notice_handler(lambda notice: notices.append(notice.message_primary))
            analyst.execute("BEGIN")
            analyst.execute("SELECT * FROM currencies")
            administrator.execute("REVOKE SELECT ON cards FROM analyst")
            try:
                cursor = analyst.execute(statement)
                violations.append(f"after the REVOKE, {statement!r} gave {notices or cursor.fetchall()}")
            except psycopg.errors.InsufficientPrivilege:
                pass
            analyst.close()
    return violations


support.run_reproduction(reproduce)
