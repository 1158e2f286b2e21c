"""A coordinator that drains after SIGTERM accepts no cancel request, so the statement that its client canceled commits.

Severity: promise
Trigger: operator action
Promise: C8, C5
Expected: The cancel request ends the running statement with 57014. A login gets 57P03.
Got: The cancel request's connection is refused, as a login's is, and the UPDATE commits.
Cause: src/cli/coordinator_role.cc:102 closes the listener when the drain starts, while the sessions run on for up to drain_timeout_ms.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import concurrent.futures
import signal
import time

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client, lock_holder = (support.connect(url) for url in cluster.urls)
        client.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
        lock_holder.execute("BEGIN; SELECT 1 FROM accounts FOR UPDATE")
        update = concurrent.futures.ThreadPoolExecutor().submit(client.execute, "UPDATE accounts SET balance = 0 WHERE id = 1")
        time.sleep(1)
        if not is_control:
            cluster.send_signal(cluster.get_nodes(name="coordinator-0")[0], signal.SIGTERM)
        time.sleep(1)
        try:
            client.cancel()
        except psycopg.OperationalError as error:
            print(error)
        concurrent.futures.wait([update], timeout=5)
        lock_holder.rollback()
        error = update.exception(timeout=30)
        return [] if isinstance(error, psycopg.errors.QueryCanceled) else [f"the canceled UPDATE ended with {error!r}"]


support.run_reproduction(reproduce)
