"""GRANT and DROP miss a user's function whose signature is that of a built-in function without its default arguments.

Severity: needless failure
Trigger: rare use
Promise: Q1
Expected: pg_terminate_backend(int) denotes the function in public, as in PostgreSQL 15, whose own has two parameters.
Got: GRANT and REVOKE give 42883, and DROP FUNCTION IF EXISTS keeps the function. Also for pg_promote() and make_interval(). A qualified name works.
Cause: default arguments of built-in functions are separate overloads, which IsHiddenByBuiltIn() in src/sql/catalog/routines.cc compares too.
"""

import sql_support
import support


def reproduce(is_control):
    signature = f"{'public.' if is_control else ''}pg_terminate_backend(int)"
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute(f"CREATE FUNCTION {signature} RETURNS boolean LANGUAGE sql AS 'SELECT true'")
        sql_support.execute_statement(connection, f"DROP FUNCTION IF EXISTS {signature}")
        function_count = support.fetch_value(connection, "SELECT count(*) FROM pg_proc WHERE pronamespace = 'public'::regnamespace")
        return [f"DROP FUNCTION IF EXISTS {signature} has kept the function"] if function_count > 0 else []


support.run_reproduction(reproduce)
