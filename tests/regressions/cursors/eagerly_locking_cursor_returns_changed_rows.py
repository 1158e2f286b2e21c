"""A cursor that locks in a WITH query, or has both LIMIT and a subquery in its select list, returns rows that its transaction has changed since.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: no row that the transaction has updated or deleted since the Bind or DECLARE, as in PostgreSQL 15.
Got: the rows at the time of the first Execute, or of DECLARE. The same holds for locks in a subquery, WITH TIES, a LIMIT that is
  volatile, reads a setting or has a subquery, LIMIT above a volatile condition, and LIMIT with OFFSET above a volatile select list.
Cause: these cursors lock and store all rows at once, and CanRecheckRows() (src/sql/planner/planner.cc) excludes them.
"""

import support

QUERIES = ["SELECT id, (SELECT count(*) FROM jobs other WHERE other.id < jobs.id) FROM jobs ORDER BY id LIMIT 2 FOR UPDATE",
           "WITH locked AS MATERIALIZED (SELECT id FROM jobs ORDER BY id FOR UPDATE) SELECT id FROM locked"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 3), 0")
        for query in ["SELECT id FROM jobs ORDER BY id FOR UPDATE"] if is_control else QUERIES:
            connection.execute(f"BEGIN; DECLARE pending CURSOR FOR {query}; UPDATE jobs SET state = 1 WHERE id = 2")
            job_ids = [row[0] for row in connection.execute("FETCH ALL pending")]
            connection.execute("ROLLBACK")
            if job_ids != [1, 3]:
                violations.append(f"{query} returned {job_ids}; expected [1, 3]")
    return violations


support.run_reproduction(reproduce)
