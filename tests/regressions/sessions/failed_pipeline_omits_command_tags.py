"""A failed pipeline omits the command tags of statements that preceded the error.

Severity: an error is attributed to an earlier statement, minor; the transaction rolls back as it should
Trigger: plain use
Promise: Q1
Expected: as in PostgreSQL, the command tag of each statement that succeeded, and then the error.
Got: a deferred constraint that fails at Sync replaces the last tag. If a statement is canceled during a lock wait and a later one violates a check, all tags are missing.
Cause: the last Execute before a Sync committed before it wrote its tag.
Repeats: the first case in every run, also with 67159d07. A longer comparison showed the second in 12 of 12 variants (67159d07: 5); the script does not trigger it yet.
"""

from psycopg import pq

import support

UPDATE = "UPDATE accounts SET balance = balance - {} WHERE id = {}"


def count_command_tags(connection, statements):
    """Sends `statements` before one Sync, and requires exactly one error."""
    client = connection.pgconn
    client.enter_pipeline_mode()
    for statement in statements:
        client.send_query_params(statement.encode(), None)
    client.pipeline_sync()
    statuses = []
    while pq.ExecStatus.PIPELINE_SYNC not in statuses:
        if (result := client.get_result()) is not None:
            statuses.append(result.status)
    client.exit_pipeline_mode()
    assert statuses.count(pq.ExecStatus.FATAL_ERROR) == 1
    return statuses.count(pq.ExecStatus.COMMAND_OK)


def reproduce(is_control):
    with support.start_cluster(group_count=3) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0));"
                           "CREATE TABLE entries (id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);"
                           "INSERT INTO accounts SELECT generate_series(1, 9), 100")
        lock_holder = support.connect(cluster.urls[0])
        lock_holder.execute("BEGIN; SELECT FROM accounts WHERE id = 3 FOR UPDATE")
        connection.execute("SET statement_timeout = '1s'")
        pipelines = {
            "deferred constraint": ["INSERT INTO entries VALUES (10)"] + ["COMMIT"] * is_control,
            "timeout": [UPDATE.format(1, 2), UPDATE.format(1, 3), UPDATE.format(1 if is_control else 500, 5)],
        }
        return [f"{name}: {tag_count} command tags precede the error, expected 1"
                for name, statements in pipelines.items()
                if (tag_count := count_command_tags(connection, statements)) != 1]


support.run_reproduction(reproduce)
