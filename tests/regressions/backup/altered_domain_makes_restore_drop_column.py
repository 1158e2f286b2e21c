"""After ALTER DOMAIN adds a check, a backup succeeds, but its restore drops a generated column
that casts to the domain, and the views on it. 45c4b11 restores both.

Severity: promise
Trigger: plain use
Promise: O17, O19
Expected: The restore has all columns and views, or ALTER DOMAIN or the backup fails.
Got: The restore prints "omitted generated column", and exits with 1.
Cause: UpdateDomainUses() in src/sql/ddl/domains.cc adds the check to stored casts without
    validating the rows, and a restore computes the column again. PostgreSQL does not validate
    them either.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import subprocess
import tempfile

import sql_support
import support

SETUP = """
CREATE DOMAIN amount AS int;
CREATE TABLE entries (
    id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net::amount * 2) STORED);
CREATE VIEW totals AS SELECT sum(gross) FROM entries;
INSERT INTO entries VALUES (1, -1), (2, 5), (3, NULL);
"""


def run_tool(subcommand, cluster, directory):
    command = [cluster.binary, subcommand, "--url", cluster.urls[0], directory]
    return subprocess.run(command, text=True, capture_output=True, timeout=120)


def reproduce(is_control):
    with tempfile.TemporaryDirectory() as directory:
        with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
            connection = support.connect(cluster.urls[0])
            connection.execute(SETUP)
            sql_support.execute_statement(
                connection, f"ALTER DOMAIN amount ADD CHECK (VALUE > {-9 if is_control else 0})")
            if not is_control:
                connection.execute("ALTER DOMAIN amount SET NOT NULL")
            run_tool("backup", cluster, directory).check_returncode()
        with support.start_cluster(group_count=1, coordinator_count=1, port_offset=100) as cluster:
            restore = run_tool("restore", cluster, directory)
            rows = sql_support.execute_statement(support.connect(cluster.urls[0]), "TABLE totals")
    if restore.returncode != 0:
        return [restore.stderr]
    return [] if rows == ["8"] else [f"TABLE totals: expected ['8'], got {rows}: {restore.stderr}"]


support.run_reproduction(reproduce)
