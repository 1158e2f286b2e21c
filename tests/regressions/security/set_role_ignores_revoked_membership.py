"""In an open transaction, SET ROLE succeeds after the membership was revoked, and the session keeps that role's privileges.

Severity: promise
Trigger: operator action
Promise: S7
Expected: SET ROLE fails with 42501, as in PostgreSQL 15, or its transaction fails with 40001.
Got: SET ROLE and COMMIT succeed, and the session's later transactions update a table that only the revoked role may write.
Cause: AuthorizeSetRole() (src/coordinator/session/state/variable_access.cc:21) checks only the snapshot's catalog. Unlike
CheckLatestPrivileges() it does not ask for the latest one, and the commit does not validate the login role.
Repeats: 3 of 3 runs; control, without a query before the REVOKE, 0 of 1.
"""

import contextlib

import psycopg

import support

# The grant, its removal, and the statement that needs it.
CASES = [
    ("GRANT treasury TO clerk", "REVOKE treasury FROM clerk", "SET ROLE treasury"),
    ("GRANT treasury TO clerk", "REVOKE treasury FROM clerk", "SELECT set_config('role', 'treasury', false)"),
    ("ALTER ROLE clerk SUPERUSER", "ALTER ROLE clerk NOSUPERUSER", "SET ROLE treasury"),
    ("ALTER ROLE clerk SUPERUSER", "ALTER ROLE clerk NOSUPERUSER", "SET log_min_duration_statement = -1"),
]


def check_server(url, is_control, administrator_url=None):
    administrator = support.connect(administrator_url or url)
    administrator.execute("CREATE ROLE treasury; CREATE USER clerk PASSWORD 'clerk'")
    violations = []
    for grant, removal, statement in CASES:
        administrator.execute(grant)
        clerk = support.connect(url, user="clerk", password="clerk")
        clerk.execute("BEGIN; SELECT 1")
        administrator.execute("ALTER ROLE treasury PASSWORD 'unrelated'")
        clerk.execute(f"{statement}; ROLLBACK")
        clerk.execute("BEGIN" if is_control else "BEGIN; SELECT 1")
        administrator.execute(removal)
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
            clerk.execute(f"SELECT count(*) FROM pg_tables; {statement}")
            violations.append(f"{statement} succeeded after {removal}")
        clerk.close()
    return violations


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        return check_server(cluster.urls[0], is_control, cluster.urls[1])


support.run_reproduction(reproduce)
