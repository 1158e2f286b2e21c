"""A cursor that joins, sorts or otherwise combines the rows of a locking subquery or WITH query returns rows that its transaction has changed since.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: no row that the transaction has updated between the DECLARE and the first FETCH, as in PostgreSQL 15.
Got: the rows at the time of the DECLARE. The same holds for several locking clauses at different levels, and for a volatile condition
  together with LIMIT or OFFSET above the locks.
Cause: DECLARE locks and stores the whole result. StreamsLockedRows() or CanRecheckRows() (src/sql/planner/lock_recheck.cc) excludes the query.
"""

import support

QUERIES = ["WITH locked AS (SELECT id FROM jobs FOR UPDATE) SELECT id FROM locked ORDER BY id",
           "SELECT id FROM jobs WHERE id IN (SELECT id FROM jobs FOR UPDATE) ORDER BY id"]


def check_server(url, is_control):
    violations = []
    connection = support.connect(url)
    connection.execute("CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 3), 0")
    for query in ["SELECT id FROM jobs ORDER BY id FOR UPDATE"] if is_control else QUERIES:
        connection.execute(f"BEGIN; DECLARE pending CURSOR FOR {query}; UPDATE jobs SET state = 1 WHERE id = 2")
        job_ids = [row[0] for row in connection.execute("FETCH ALL pending")]
        connection.execute("ROLLBACK")
        if job_ids != [1, 3]:
            violations.append(f"{query} returned {job_ids}; expected [1, 3]")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
