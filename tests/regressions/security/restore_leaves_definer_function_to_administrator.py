"""A role makes a restore omit the owner of its SECURITY DEFINER function, which then runs as the administrator.

Severity: security
Trigger: rare use. A function has the parameter types of a procedure of its name, including the procedure's outputs.
Promise: S7, F4, O17
Expected: the function has its owner. If a restore cannot set an owner, no role can call the function.
Got: the restore omits ALTER ROUTINE ... OWNER TO, because the signature is "not unique", and continues.
Cause: ResolveRoutine() also matches a procedure by all of its parameters, and a restore omitted any rejected statement.
"""

import operator_support
import support
import upgrade_support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        def call_function(database_name):
            url = upgrade_support.replace_role(upgrade_support.replace_database(cluster.urls[0], database_name), "tenant")
            return operator_support.fetch_outcome(url, "SELECT tenant.run(1, 2)")

        operator_support.run_statements(cluster.urls[0], [
            f"CREATE ROLE tenant LOGIN PASSWORD '{upgrade_support.PASSWORD}'", "CREATE SCHEMA tenant AUTHORIZATION tenant",
            "CREATE DATABASE failed", "SET ROLE tenant",
            "CREATE FUNCTION run(first int, second int) RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT current_user::text'",
            f"CREATE PROCEDURE run(first int, OUT second {'text' if is_control else 'int'}) LANGUAGE plpgsql AS 'BEGIN END'"])
        violations = upgrade_support.check_round_trip(cluster, [])
        if (actual := call_function("restored")) != [("tenant",)]:
            violations.append(f"the restored function returns {actual}; expected its owner")
        if not is_control:
            directory = cluster.directory.parent / "backup"
            upgrade_support.replace_in_manifest(directory, "(integer,integer) OWNER TO tenant", "(integer,integer) OWNER TO missing")
            result = upgrade_support.run_backup_tool("restore", cluster, "failed", directory)
            if result.returncode != 1 or not str(actual := call_function("failed")).startswith("42501"):
                violations.append(f"without the owner, the restore exits with {result.returncode}, and the call gives {actual}")
        return violations


support.run_reproduction(reproduce)
