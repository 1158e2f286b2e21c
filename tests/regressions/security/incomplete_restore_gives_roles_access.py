"""An incomplete restore lets a role run code as the administrator, or gives a dropped role its attributes.

Severity: security
Trigger: rare use
Promise: S7, S8, F4
Expected: no role can use or change a schema until the restore has finished, which then sets the source's owners and privileges. The restore does not
  load into a schema that the database's owner has created meanwhile, and it names what it withholds from a dropped role.
Got: after a failed restore, a role calls the administrator's SECURITY DEFINER function. The owner's trigger fires as the administrator.
Cause: schemas had their owners and PUBLIC's USAGE from the start, and a rejected CREATE SCHEMA was skipped.
"""

import concurrent.futures
import shutil
import time

import support
import upgrade_support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

SCHEMA = """
CREATE FUNCTION get_definer() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user::text';
ALTER FUNCTION get_definer() OWNER TO tenant;
CREATE SCHEMA "a AUTHORIZATION b" AUTHORIZATION tenant;
CREATE TABLE "a AUTHORIZATION b".entries (id int);
INSERT INTO "a AUTHORIZATION b".entries VALUES (1);
GRANT USAGE, CREATE ON SCHEMA "a AUTHORIZATION b" TO PUBLIC;
CREATE ROLE former SUPERUSER REPLICATION CREATEDB LOGIN IN ROLE tenant;
ALTER ROLE ALL SET lock_timeout = '1h';
"""
TENANT_SCHEMA = """
CREATE SCHEMA "a AUTHORIZATION b";
CREATE TABLE "a AUTHORIZATION b".entries (id int);
CREATE FUNCTION "a AUTHORIZATION b".promote() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ALTER ROLE tenant SUPERUSER; RETURN NEW; END';
CREATE TRIGGER promote BEFORE INSERT ON "a AUTHORIZATION b".entries FOR EACH ROW EXECUTE FUNCTION "a AUTHORIZATION b".promote();
"""
ACCESS_QUERY = "SELECT nspname, nspowner::regrole, nspacl FROM pg_namespace WHERE nspname LIKE 'a %'"
ROLE_QUERY = ("SELECT rolsuper OR rolreplication OR rolcreatedb OR rolcanlogin OR oid IN (SELECT member FROM pg_auth_members),"
              " (SELECT count(*) FROM pg_db_role_setting) FROM pg_roles WHERE rolname = 'former'")


def copy_with_statement(directory, name, successor_prefix, statement):
    """Returns a copy of the backup that runs statement before each one with successor_prefix."""
    copy = shutil.copytree(directory, directory.with_name(name))
    upgrade_support.replace_in_manifest(copy, f'"{successor_prefix}', f'"{statement}", "{successor_prefix}')
    return copy


def reproduce(is_control):
    with open_sessions() as (cluster, administrator, _):
        def connect_tenant(name):
            return support.connect(upgrade_support.replace_role(upgrade_support.replace_database(cluster.urls[0], name), "tenant"))

        def restore(name, directory):
            return upgrade_support.run_backup_tool("restore", cluster, name, directory)

        execute_each(administrator, f"CREATE ROLE tenant LOGIN PASSWORD '{upgrade_support.PASSWORD}'", SCHEMA, "CREATE DATABASE failed",
                     "CREATE DATABASE complete", "CREATE DATABASE paused OWNER tenant")
        directory = cluster.directory.parent / "backup"
        upgrade_support.run_backup_tool("backup", cluster, "snapshard", directory).check_returncode()
        execute_each(administrator, "DROP ROLE former", "ALTER ROLE ALL RESET lock_timeout")

        result = restore("complete", directory)
        checks = [("the exit status", result.returncode, 0), ("the skipped LOGIN is printed", "ALTER ROLE former LOGIN" in result.stderr, True),
                  ("the dropped role", execute_statement(administrator, ROLE_QUERY), ["f|0"]),
                  ("the schema", execute_statement(connect_tenant("complete"), ACCESS_QUERY), execute_statement(administrator, ACCESS_QUERY)),
                  ("the definer", execute_statement(connect_tenant("complete"), "SELECT get_definer()"), ["tenant"])]
        if not is_control:
            failing = copy_with_statement(directory, "failing", "REVOKE EXECUTE", "SELECT pg_terminate_backend(pg_backend_pid())")
            checks.append(("the failed restore's exit status", restore("failed", failing).returncode, 1))
            for statement in ("SELECT public.get_definer()", 'DROP TABLE "a AUTHORIZATION b".entries'):
                checks.append((statement, execute_statement(connect_tenant("failed"), statement), "ERROR 42501"))

            # The added statement waits for the tenant, after the checks of emptiness.
            pausing = copy_with_statement(directory, "pausing", "CREATE SCHEMA", "SELECT pg_advisory_lock(1)")
            tenant = connect_tenant("paused")
            tenant.execute("SELECT pg_advisory_lock(1)")
            with concurrent.futures.ThreadPoolExecutor() as executor:
                future = executor.submit(restore, "paused", pausing)
                while not future.done() and not support.fetch_value(administrator, "SELECT count(*) FROM pg_locks WHERE NOT granted"):
                    time.sleep(0.05)
                execute_each(tenant, TENANT_SCHEMA, "SELECT pg_advisory_unlock(1)")
            checks += [("the paused restore's exit status", future.result().returncode, 1),
                       ("rolsuper", execute_statement(administrator, "SELECT rolsuper FROM pg_roles WHERE rolname = 'tenant'"), ["f"])]
        return [f"{name}: got {actual}; expected {expected}" for name, actual, expected in checks if actual != expected]


support.run_reproduction(reproduce)
