"""On a busy coordinator, a client's first retry on the same connection gets 40001 again on the same row.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: G18
Expected: The retry reserves the row of its conflict before it takes its snapshot, so a younger writer waits and the retry commits.
Got: The younger writer commits at once, and the retry fails with 40001 on the same row.
Cause: src/coordinator/session/state/transaction_block.cc:50-56 and 119-133. needs_reservations is set only by the second conflict, so
    a first retry that starts with a prepared write begins provisionally, without its age and its reservations.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import concurrent.futures
import multiprocessing
import time

import psycopg

import support

UPDATE = "UPDATE accounts SET balance = balance + %s WHERE id = %s"


def generate_load(url):
    """Keeps IDs in the event loop's pool, which a provisional begin requires."""
    connection = support.connect(url)
    while True:
        connection.execute("SELECT balance FROM accounts WHERE id = 3")
        time.sleep(0.001)


def attempt_transfer(client, competitor):
    """Returns whether the transfer committed. The competitor updates account 2 between the debit and the credit."""
    client.execute("BEGIN")
    client.execute(UPDATE, [-1, 1], prepare=True)
    update = concurrent.futures.ThreadPoolExecutor().submit(competitor.execute, UPDATE, [0, 2])
    concurrent.futures.wait([update], timeout=0.2)
    try:
        client.execute(UPDATE, [1, 2], prepare=True)
    except psycopg.errors.SerializationFailure:
        pass
    command_tag = client.pgconn.exec_(b"COMMIT").command_status  # psycopg would deallocate its statements after a rollback.
    update.result(timeout=30)
    return command_tag == b"COMMIT"


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster:
        client, competitor = (support.connect(url, prepare_threshold=1000) for url in cluster.urls)
        client.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        client.execute("INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)")
        load = multiprocessing.Process(target=generate_load, args=(cluster.urls[1 if is_control else 0],))
        load.start()
        try:
            time.sleep(1)
            violations = []
            for index in range(10):
                client.execute(UPDATE, [0, 1], prepare=True)  # An unrelated transaction resets the session's conflict history.
                if not attempt_transfer(client, competitor) and not attempt_transfer(client, competitor):
                    violations.append(f"transfer {index}: the retry got 40001 on account 2 again")
            return violations
        finally:
            load.kill()


support.run_reproduction(reproduce)
