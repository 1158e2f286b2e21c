"""A report's statement fails with 40001 on its first lost primary, if a canceled statement of that report met a failover long before.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare fault
Promise: G7, L15
Expected: only a statement that ran on two lost primaries in a row gets 40001. Here each statement loses one primary, and a read of
the group succeeds in between.
Got: 40001 "lost the connection to the primary of group 0".
Cause: src/coordinator/transaction/fragment_stream.cc:215 clears the transaction's recorded loss only if the resent request itself
returns a row. It stays if that request is canceled (here by statement_timeout under a savepoint; presumably also by LIMIT or EXISTS).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import concurrent.futures
import signal
import time

import psycopg

import support

LONG_QUERY = "SELECT count(*) FROM accounts, rates WHERE length(md5((accounts.id + rates.id)::text)) = 32"


def run_until_timeout(cluster, connection, kills_primary):
    """Returns the error of LONG_QUERY, after a rollback to a savepoint and the recovery of all members."""
    connection.execute("SAVEPOINT attempt")
    query = concurrent.futures.ThreadPoolExecutor().submit(connection.execute, LONG_QUERY)
    time.sleep(1)
    if kills_primary:
        cluster.send_signal(cluster.get_nodes(group=0, state="primary")[0], signal.SIGKILL)
    error = query.exception()
    connection.execute("ROLLBACK TO attempt")
    cluster.run_command("up")
    cluster.run_command("wait", "--all")
    return error


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE rates (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 100000); INSERT INTO rates SELECT generate_series(1, 10000)")
        connection.execute("BEGIN READ ONLY; SET statement_timeout = '4s'")
        run_until_timeout(cluster, connection, kills_primary=not is_control)
        connection.execute("SELECT count(*) FROM accounts")
        error = run_until_timeout(cluster, connection, kills_primary=True)
        return [f"the second statement failed with 40001: {error}"] if isinstance(error, psycopg.errors.SerializationFailure) else []


support.run_reproduction(reproduce)
