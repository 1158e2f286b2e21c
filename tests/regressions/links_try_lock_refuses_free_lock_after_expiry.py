"""After a pause of its coordinator, an open transaction's pg_try_advisory_xact_lock() returns false for every free key, and it commits.

Open: see the known issues in README.md.
Severity: wrong
Trigger: ordinary fault
Promise: G1, G25, Q1
Expected: true, because no session has ever requested the keys, or 40001.
Got: false for all 10 keys, so a worker skips all its jobs, and COMMIT succeeds.
Cause: the manager answers kRefused for a transaction that the expiry has aborted (src/manager/global_lock_table.cc:66), and the coordinator
reports every refusal of a NOWAIT request as a lock conflict (src/coordinator/transaction/transaction_locks.cc:162-164).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import psycopg

import links_support
import support

JOB_COUNT = 10


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(f"CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, {JOB_COUNT})")
        connection.execute("BEGIN")
        job_ids = [row[0] for row in connection.execute("SELECT id FROM jobs ORDER BY id")]
        if not is_control:
            links_support.pause_node(cluster, "coordinator-0", duration_s=7)
        time.sleep(2)
        try:
            refused_ids = [job_id for job_id in job_ids if not support.fetch_value(connection, f"SELECT pg_try_advisory_xact_lock({job_id})")]
            connection.execute("COMMIT")
        except psycopg.OperationalError:
            return []
        return [f"pg_try_advisory_xact_lock() returned false for the free keys {refused_ids}, and COMMIT succeeded"] if refused_ids else []


support.run_reproduction(reproduce)
