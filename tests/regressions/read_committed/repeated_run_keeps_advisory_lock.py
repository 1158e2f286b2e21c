"""At READ COMMITTED, a queue worker keeps the advisory lock of a job that only an undone run of its statement has selected.

Severity: wrong
Trigger: plain use
Promise: I1
Expected: as in PostgreSQL, the worker holds the lock of the job that its statement returns, and another session can lock any other job.
Got: the worker returns job 2, and holds the locks of jobs 1 and 2 until its transaction ends.
Cause: the repetition of a statement undid its writes, but none of its transaction-level advisory locks.
"""

import isolation_support
import support
from sql_support import execute_statement

CLAIM = """UPDATE jobs SET state = 'claimed'
WHERE id = (SELECT id FROM (SELECT min(id) AS id FROM jobs WHERE state = 'new') AS next WHERE {}) RETURNING id"""
CONDITIONS = ("pg_try_advisory_xact_lock(id) AND pg_try_advisory_xact_lock(4)",
              "pg_advisory_xact_lock(id)::text = '' AND pg_advisory_xact_lock(4)::text = ''")
LOCKED_KEYS = "SELECT key FROM generate_series(1, 4) AS key WHERE NOT pg_try_advisory_xact_lock(key)"


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        holder, worker = (isolation_support.connect_at_level(url) for url in cluster.urls)
        holder.execute("CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, ''), (2, '')")
        for condition in CONDITIONS:
            holder.execute("UPDATE jobs SET state = 'new'")
            worker.execute("BEGIN; SELECT pg_advisory_xact_lock(3)")
            job_ids = isolation_support.run_beside_holder(holder, "UPDATE jobs SET state = 'postponed' WHERE id = 1",
                                                          lambda: execute_statement(worker, CLAIM.format(condition)), is_control)
            locked_keys = execute_statement(holder, LOCKED_KEYS)
            if locked_keys != [*job_ids, "3", "4"]:
                violations.append(f"with {condition}, the worker got the jobs {job_ids} and holds the keys {locked_keys}")
            worker.execute("COMMIT")
    return violations


support.run_reproduction(reproduce)
