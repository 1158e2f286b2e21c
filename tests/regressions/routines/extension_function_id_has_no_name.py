"""After a REVOKE on an extension's functions, pg_proc has IDs that regprocedure and has_function_privilege() do not resolve.

Severity: wrong
Trigger: plain use
Promise: docs/sql.md: the system catalog describes functions as in PostgreSQL.
Expected: a migration that grants EXECUTE on each function in pg_proc succeeds, as in PostgreSQL 15 and in d0d242a9.
Got: 42601, because oid::regprocedure is a number. has_function_privilege() and pg_function_is_visible() are NULL for those rows.
Cause: d97f488b adds the rows of ListExtensionRoutines() to pg_proc, but of the functions that take an ID only DescribeRoutine() knows them.
Control: the extension is not installed.
"""

import support
from commit_support import run_query_string

FUNCTIONS = "FROM pg_proc WHERE pronamespace = 'public'::regnamespace"
MIGRATION = f"""
    DO $$DECLARE entry record; BEGIN
        FOR entry IN SELECT oid::regprocedure AS signature {FUNCTIONS} LOOP
            EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO application', entry.signature);
        END LOOP;
    END$$"""


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        if not is_control:
            connection.execute("CREATE EXTENSION pgcrypto")
        connection.execute("CREATE ROLE application")
        connection.execute("CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'")
        connection.execute("REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC")
        response = run_query_string(connection, MIGRATION)
        if response.sqlstate:
            violations.append(f"the migration got {response.sqlstate}: {response.message}")
        for call in ("has_function_privilege('application', oid, 'EXECUTE')", "pg_function_is_visible(oid)"):
            if row_count := support.fetch_value(connection, f"SELECT count(*) {FUNCTIONS} AND {call} IS NULL"):
                violations.append(f"{call} is NULL for {row_count} rows of pg_proc")
        query = f"SELECT array_agg(oid::regprocedure::text) {FUNCTIONS} AND oid::regprocedure::text::regprocedure <> oid"
        if not violations and (signatures := support.fetch_value(connection, query)):
            violations.append(f"the signatures {signatures} resolve to other IDs")
        if not violations and not is_control:
            function_id = support.fetch_value(connection, "SELECT 'hmac(text,text,text)'::regprocedure::oid")
            connection.execute("GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO PUBLIC")
            connection.execute("REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM application")
            signature = support.fetch_value(connection, f"SELECT {function_id}::regprocedure::text")
            if signature != "hmac(text,text,text)":
                violations.append(f"after a change of the grants, the ID of hmac() is that of {signature}")
    return violations


support.run_reproduction(reproduce)
