"""FOR UPDATE SKIP LOCKED finds an empty queue, and NOWAIT fails, although the only other transaction has run just a SELECT on another table.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: G24, Q1
Expected: as in PostgreSQL 15, both return the job, on which no transaction has requested a lock. src/coordinator/session/README.md says that a
  wrongly guessed retry "changes no result".
Got: no row from SKIP LOCKED and 55P03 from NOWAIT. The other connection's previous transaction got 40001 on that row, and its next one starts
  with the same statement, as the transactions of a pooled connection often do.
Cause: src/coordinator/session/state/transaction_block.cc:63 takes that transaction for a client's retry and reserves the row for 1 s.
  src/datanode/coordinator_link.cc:228 makes the reservation a lock holder, which SKIP LOCKED and NOWAIT treat like any other.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import psycopg

import support

FIRST_QUERY = "SELECT is_paused FROM settings"


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        worker, pooled_connection = (support.connect(cluster.urls[0], prepare_threshold=None) for _ in range(2))
        worker.execute("""CREATE TABLE settings (is_paused boolean); CREATE TABLE jobs (id int PRIMARY KEY, attempt_count int);
                          INSERT INTO settings VALUES (false); INSERT INTO jobs VALUES (1, 0)""")
        for wait_policy in ("SKIP LOCKED", "NOWAIT"):
            pooled_connection.execute("BEGIN")
            pooled_connection.execute(FIRST_QUERY)
            worker.execute("UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id = 1")
            try:
                pooled_connection.execute("UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id = 1")
                raise RuntimeError("expected 40001 from the second UPDATE of job 1")
            except psycopg.errors.SerializationFailure:
                pooled_connection.execute("ROLLBACK")
            pooled_connection.execute("BEGIN")
            pooled_connection.execute("SELECT count(*) FROM settings" if is_control else FIRST_QUERY)
            time.sleep(0.3)  # The locks of the finished transactions are released asynchronously.
            try:
                actual = worker.execute(f"SELECT id FROM jobs FOR UPDATE {wait_policy}").fetchall()
            except psycopg.errors.LockNotAvailable as error:
                actual = error.sqlstate
            if actual != [(1,)]:
                violations.append(f"{wait_policy}: expected [(1,)], got {actual}")
            pooled_connection.execute("COMMIT")
    return violations


support.run_reproduction(reproduce)
