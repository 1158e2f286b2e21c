"""A statement_timeout that expires just as a simple query gets its snapshot is lost: the statement waits for a row without a bound, and then commits.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: C10, C8
Expected: 57014 as soon as the coordinator runs again after a stall of 0.4 s.
Got: With statement_timeout = 300ms, the UPDATE still waits 5 s later, and commits when the row is released. Without any stall,
    this happened to 2 of 5,562 statements with a timeout of 1 or 2 ms.
Cause: src/coordinator/session/state/transaction_block.cc:111-112 returns an interrupt that has not reached the new transaction.
    src/coordinator/session/protocol/simple_query.cc:76-89 takes that for an error of the text with extracted literals, and runs the original text.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import concurrent.futures
import signal
import time

import support


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client, lock_holder = (support.connect(url) for url in cluster.urls)
        client.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
        client.execute("SET statement_timeout = '300ms'")
        manager = cluster.get_nodes(role="manager", state="primary")[0]
        coordinator = cluster.get_nodes(name="coordinator-0")[0]
        statement = b"UPDATE accounts SET balance = balance - " + (b"id" if is_control else b"1")  # The control has no literal.
        for _ in range(15):
            lock_holder.execute("BEGIN; SELECT 1 FROM accounts FOR UPDATE")
            # The pauses put the manager's reply and the expiry of the timeout into one turn of the coordinator's event loop.
            cluster.send_signal(manager, signal.SIGSTOP)
            update = concurrent.futures.ThreadPoolExecutor().submit(client.pgconn.exec_, statement)
            time.sleep(0.1)
            cluster.send_signal(coordinator, signal.SIGSTOP)
            cluster.send_signal(manager, signal.SIGCONT)
            time.sleep(0.4)
            cluster.send_signal(coordinator, signal.SIGCONT)
            is_waiting = bool(concurrent.futures.wait([update], timeout=5).not_done)
            lock_holder.rollback()
            if is_waiting:
                return [f"the UPDATE still waited 5 s after its timeout; its command tag is {update.result(timeout=30).command_status}"]
            time.sleep(0.5)
        return []


support.run_reproduction(reproduce)
