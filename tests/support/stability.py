"""Checks that what a test does to a cluster disturbs no node and no other session."""

import contextlib

BYSTANDER_ROW_COUNT = 64  # Of one session: enough to hold locks on every group.


def get_process_ids_and_terms(cluster):
    """Returns {node name: (process ID, replication term or None)}."""
    return {
        node["name"]: (
            node["pid"],
            node["pid"] and cluster.get_metrics(node["name"]).get("snapshard_replication_term"),
        )
        for node in cluster.get_nodes()
    }


@contextlib.contextmanager
def expect_stable_cluster(cluster, event_loop_count=2):
    """Fails if, within the block, a node exits, a term changes or another session is aborted.

    Each event loop of each coordinator keeps a transaction open that has written to every group,
    in the table bystander.writes. A lost link or an expired manager session would abort it.
    """
    cluster.wait_until_recovered()
    # A coordinator assigns consecutive connections to consecutive loops.
    connections = [
        cluster.connect(coordinator_index)
        for coordinator_index in range(len(cluster.get_urls()))
        for _ in range(event_loop_count)
    ]
    connections[0].execute("CREATE SCHEMA IF NOT EXISTS bystander")
    connections[0].execute("CREATE TABLE IF NOT EXISTS bystander.writes (id int PRIMARY KEY)")
    expected_nodes = get_process_ids_and_terms(cluster)
    with contextlib.ExitStack() as stack:
        for index, connection in enumerate(connections):
            stack.callback(connection.close)
            connection.execute("BEGIN")
            connection.execute(
                "INSERT INTO bystander.writes SELECT %s + g FROM generate_series(1, %s) g",
                [index * BYSTANDER_ROW_COUNT, BYSTANDER_ROW_COUNT],
            )
        yield
        assert get_process_ids_and_terms(cluster) == expected_nodes
        for connection in connections:
            assert connection.execute("COMMIT").statusmessage == "COMMIT"
        deleted_row_count = connections[0].execute("DELETE FROM bystander.writes").rowcount
        assert deleted_row_count == len(connections) * BYSTANDER_ROW_COUNT
