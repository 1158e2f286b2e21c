"""While a further database is restored, each SECURITY DEFINER function runs as the superuser for any role, so a tenant reads all rows or becomes a superuser.

Open: see the known issues in README.md.
Severity: security
Trigger: rare use
Promise: S7, S8, F4. docs/applications.md says only that existing roles can log in during such a restore.
Expected: a function never runs with other privileges than in the source. pg_restore sets the owner right after it creates a function.
Got: until the last phase, the function's owner is the superuser and PUBLIC may execute it. The tenant's function makes the tenant a superuser,
  and the tenant calls the ledger's function, whose EXECUTE privilege was revoked. The restore exits with 0.
Cause: SchemaDumper::AddRoutine() in src/sql/dump/schema_dump.cc:202 puts CREATE FUNCTION before the data, but REVOKE EXECUTE and OWNER TO after it,
  so the interval is the whole load. A failed restore leaves that state. Views and REVOKE USAGE ON SCHEMA public have the same order.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import concurrent.futures
import time

import support
import upgrade_support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

SCHEMA = """
CREATE TABLE entries (id int PRIMARY KEY, amount int);
CREATE FUNCTION count_entries() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM public.entries WHERE id < 100';
REVOKE EXECUTE ON FUNCTION count_entries() FROM PUBLIC;
CREATE SCHEMA tenant AUTHORIZATION tenant;
SET ROLE tenant;
CREATE FUNCTION tenant.promote_role() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN ALTER ROLE tenant SUPERUSER; END';
RESET ROLE;
"""


def reproduce(is_control):
    violations = set()
    with open_sessions() as (cluster, administrator, _):
        execute_each(administrator, f"CREATE ROLE tenant LOGIN PASSWORD '{upgrade_support.PASSWORD}'", SCHEMA,
                     "INSERT INTO entries SELECT id, 1 FROM generate_series(1, 500000) id", "CREATE DATABASE restored")
        backup_directory = cluster.directory.parent / "backup"
        upgrade_support.run_backup_tool("backup", cluster, "snapshard", backup_directory).check_returncode()
        tenant = support.connect(upgrade_support.replace_role(upgrade_support.replace_database(cluster.urls[1], "restored"), "tenant"))
        with concurrent.futures.ThreadPoolExecutor() as executor:
            restore = executor.submit(upgrade_support.run_backup_tool, "restore", cluster, "restored", backup_directory)
            if is_control:
                restore.result()
            for _ in range(5000):
                is_finished = restore.done()
                if isinstance(execute_statement(tenant, "SELECT count_entries()"), list):
                    violations.add("the tenant has called count_entries(), which it may not execute")
                    execute_statement(tenant, "SELECT tenant.promote_role()")
                if is_finished or support.fetch_value(administrator, "SELECT rolsuper FROM pg_roles WHERE rolname = 'tenant'"):
                    break
                time.sleep(0.01)
        restore.result().check_returncode()
        if support.fetch_value(administrator, "SELECT rolsuper FROM pg_roles WHERE rolname = 'tenant'"):
            violations.add("the tenant's own function has made it a superuser during the restore")
    return sorted(violations)


support.run_reproduction(reproduce)
