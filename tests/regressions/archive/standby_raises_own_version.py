"""If the source raises its cluster version first, the rolling upgrade of its standby takes that standby down, and cannot be rolled back.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: O36, R14; operations.md: "Until you raise it, you can return to the previous package in the same way".
Expected: while some of its nodes run the previous release, the standby stays at version 4 and serves its last state. It catches up
    after its own upgrade and `raise-version`. No page says that a standby must be upgraded before its source is raised.
Got: the first upgraded coordinator moves to version 5 within seconds, although nobody has run `raise-version` for the standby. The other
    nodes refuse it, its queries give 57P03, `cluster wait --all` fails, and the previous binary refuses its directory.
Cause: src/archive/object_codec.cc:64. ReadObjectBody() calls ActivateClusterVersion() for each object, which suits a command. In a
    standby's coordinator it records the version in node.json and announces it on every link, without CheckNodesSupportVersion().
    From reading: upgraded members that get the announcement are cut off from their old peers in the same way.
Repeats: 3 of 3 runs; control 0 of 2.

It needs snapshard_next_release (tests/next_release) beside --binary, or its path in NEXT_RELEASE_BINARY, and otherwise exits with 77.
"""

import os
import time

import psycopg

import support
from archive_support import start_archived_cluster, start_restored_cluster


def restart_node(cluster, name, binary):
    """Returns the error text of `cluster start`, which is empty on success."""
    cluster.binary = binary
    cluster.run_command("stop", name)
    return cluster.run_command("start", name, check=False).stderr.strip()


def upgrade_nodes(cluster, binary):
    for node in cluster.get_nodes():
        assert not restart_node(cluster, node["name"], binary)
        cluster.run_command("wait", "--all")


def count_payments(url):
    """Returns the row count, or the error as text."""
    try:
        with support.connect(url) as connection:
            return support.fetch_value(connection, "SELECT count(*) FROM payments")
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}"


def reproduce(is_control):
    old_binary = support.arguments.binary
    next_binary = os.environ.get("NEXT_RELEASE_BINARY", old_binary.with_name("snapshard_next_release"))
    if not os.path.exists(next_binary):
        print(f"the script needs {next_binary}", flush=True)
        os._exit(77)
    with start_archived_cluster() as (source, location):
        support.connect(source.urls[0]).execute("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
        with start_restored_cluster(location, "--latest", "--standby") as standby:
            assert support.wait_until(lambda: count_payments(standby.urls[0]) == 1)
            upgrade_nodes(source, next_binary)
            if not is_control:
                source.run_command("raise-version")
            support.connect(source.urls[0]).execute("INSERT INTO payments VALUES (2)")

            violations = []
            coordinators = [node["name"] for node in standby.get_nodes(role="coordinator")]
            for name in coordinators:
                assert not restart_node(standby, name, next_binary)
                time.sleep(8)  # Twice the longest delay before a coordinator takes over the archive.
            results = [count_payments(url) for url in standby.urls]
            if not set(results) <= {1, 2}:
                violations.append(f"after the upgrade of its coordinators, the standby's queries give {results}")
            for name in coordinators:
                if error := restart_node(standby, name, old_binary):
                    violations.append(f"without raise-version, {name} cannot return to the previous release: {error}")
            if violations:
                return violations

            upgrade_nodes(standby, next_binary)
            standby.run_command("raise-version")
            has_caught_up = support.wait_until(lambda: count_payments(standby.urls[0]) == 2)
            return [] if has_caught_up else ["the upgraded standby does not catch up"]


support.run_reproduction(reproduce)
