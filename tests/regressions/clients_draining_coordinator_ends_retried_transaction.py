"""A coordinator that drains after SIGTERM ends a running autocommit write with FATAL 57P01 when it retries it, so its outcome is unknown to the client.

Open: see the known issues in README.md.
Severity: promise
Trigger: operator action
Promise: C5, O11, G16
Expected: The statement, which began before SIGTERM, is retried and answered within drain_timeout_ms; 57P01 comes only afterwards.
Got: FATAL 57P01 in place of the statement's result, 1 s into a drain of 10 s.
Cause: src/coordinator/session/protocol/session.cc:70-72. The rewind for a retry leaves the block in kIdle with empty output,
    which the message loop takes for a session outside a transaction. It does not test is_rewound_.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import concurrent.futures
import signal
import time

import support


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client, lock_holder = (support.connect(url) for url in cluster.urls)
        client.execute("CREATE TABLE accounts (id int PRIMARY KEY, owner text, balance int)")
        client.execute("INSERT INTO accounts VALUES (1, 'ann', 100)")
        lock_holder.execute("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        update = concurrent.futures.ThreadPoolExecutor().submit(
            client.execute, "UPDATE accounts SET balance = balance - 10 WHERE owner = 'ann'")
        time.sleep(1)
        cluster.send_signal(cluster.get_nodes(name="coordinator-0")[0], signal.SIGTERM)
        time.sleep(1)
        lock_holder.execute("ROLLBACK" if is_control else "COMMIT")  # Only a commit causes a conflict and a retry.
        error = update.exception(timeout=30)
        return [] if error is None else [f"the running UPDATE failed: {error!r}"]


support.run_reproduction(reproduce)
