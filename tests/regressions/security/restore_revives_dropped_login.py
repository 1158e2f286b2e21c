"""Restoring one database into a live cluster silently recreates each dropped role with its password and memberships, so it reads the live databases again.

Open: see the known issues in README.md.
Severity: security
Trigger: plain use
Promise: "Roles and cluster-wide settings that exist stay unchanged, and the backup's differing statements are printed" (docs/applications.md), S7
Expected: the restore of a further database gives nobody access to the other databases, as with pg_restore. The existing role keeps its members.
Got: the restore exits with 0 and names no role. The existing role `auditors` has the dropped member again, which logs in with its old password
  and reads a row that was written after its DROP ROLE. A dropped superuser returns too, although no object of the backup refers to it.
Cause: a backup has all roles of the cluster. ParseSubject() in src/backup/existing_roles.cc:12 attributes GRANT role TO member only to the member, and
  FilterStatements() keeps every statement of a missing role, including SUPERUSER, LOGIN and its memberships in existing roles.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import support
import upgrade_support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

ROLE_OPTIONS = {"former_auditor": "IN ROLE auditors", "former_administrator": "SUPERUSER"}


def reproduce(is_control):
    violations = []
    with open_sessions() as (cluster, administrator, _):
        execute_each(administrator, "CREATE ROLE auditors", "CREATE TABLE entries (note text)", "GRANT SELECT ON entries TO auditors",
                     "CREATE DATABASE restored")
        creations = [f"CREATE USER {name} PASSWORD '{upgrade_support.PASSWORD}' {options}" for name, options in ROLE_OPTIONS.items()]
        drop = f"DROP ROLE IF EXISTS {', '.join(ROLE_OPTIONS)}"
        execute_each(administrator, *creations, *([drop] if is_control else []))
        backup_directory = cluster.directory.parent / "backup"
        upgrade_support.run_backup_tool("backup", cluster, "snapshard", backup_directory).check_returncode()
        execute_each(administrator, drop, "INSERT INTO entries VALUES ('written after DROP ROLE')")
        upgrade_support.run_backup_tool("restore", cluster, "restored", backup_directory).check_returncode()
        for name in ROLE_OPTIONS:
            try:
                session = support.connect(upgrade_support.replace_role(cluster.urls[0], name))
            except psycopg.OperationalError:
                continue
            if (result := execute_statement(session, "SELECT note FROM entries")) != "ERROR 42501":
                violations.append(f"the dropped role {name} has logged in to the live database, and read {result}")
    return violations


support.run_reproduction(reproduce)
