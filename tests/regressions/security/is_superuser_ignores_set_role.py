"""The parameter is_superuser describes the login role, and ignores SET ROLE.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: it describes the current role, and rolls back with it, as in PostgreSQL 15.
Got: `on` after the administrator's SET ROLE to an ordinary role.
Cause: only the start-up (src/coordinator/session/protocol/startup.cc:251) sets it.
Repeats: every run; the control sets a role that is a superuser.
"""

import support

# The statements, and whether `clerk` is the current role after them.
STEPS = [
    ("SET ROLE clerk", True), ("RESET ALL", True), ("BEGIN; RESET ROLE", False), ("ROLLBACK", True), ("SET ROLE NONE", False),
    ("BEGIN; SET LOCAL ROLE clerk", True), ("SAVEPOINT first; SET ROLE operator", False), ("ROLLBACK TO first", True), ("COMMIT", False),
    ("SELECT set_config('ROLE', 'clerk', false)", True), ("DISCARD ALL", False),
    ("BEGIN; SET ROLE clerk; SET LOCAL ROLE operator", False), ("COMMIT", True), ("RESET SESSION AUTHORIZATION", False),
]


def check_server(url, is_control):
    connection = support.connect(url)
    connection.execute(f"CREATE ROLE operator SUPERUSER; CREATE ROLE clerk {'SUPERUSER' if is_control else ''}")
    violations = []
    for statements, is_clerk in STEPS:
        connection.execute(statements)
        expected = "off" if is_clerk and not is_control else "on"
        actual = [connection.execute("SHOW is_superuser", prepare=False).fetchone()[0], connection.info.parameter_status("is_superuser")]
        if actual != [expected, expected]:
            violations.append(f"after {statements}: expected {expected}, got {actual}")
    return violations


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
