"""has_function_privilege() answers for a user's function although an extension's function precedes it in search_path.

Severity: wrong
Trigger: rare use
Promise: docs/sql.md: names and privileges of functions work as in PostgreSQL.
Expected: true, as in PostgreSQL 15: the name denotes the extension's function, which the role can call.
Got: false, the privilege on the user's function, while the call by the same name succeeds.
Cause: ParseRoutineReference() looks at the functions of extensions only if ResolveRoutine() finds no user's function in any schema of search_path.
Control: the user's function has another name.
"""

import support


def check_privilege(url, is_control):
    connection = support.connect(url)
    signature = f"public.{'own_digest' if is_control else 'digest'}(text, text)"
    connection.execute("CREATE ROLE app; CREATE SCHEMA extensions; CREATE EXTENSION pgcrypto SCHEMA extensions")
    connection.execute("GRANT USAGE ON SCHEMA extensions TO app")
    connection.execute("GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA extensions TO app")
    connection.execute(f"CREATE FUNCTION {signature} RETURNS bytea LANGUAGE sql AS 'SELECT NULL::bytea'")
    connection.execute(f"REVOKE EXECUTE ON FUNCTION {signature} FROM PUBLIC")
    connection.execute("SET search_path = extensions, public; SET ROLE app")
    assert support.fetch_value(connection, "SELECT length(digest('a'::text, 'md5'::text))") == 16
    has_privilege = support.fetch_value(connection, "SELECT has_function_privilege('digest(text, text)', 'EXECUTE')")
    return [] if has_privilege else ["has_function_privilege() is false for digest(text, text), which the role has just called"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        return check_privilege(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
