"""DECLARE with SKIP LOCKED locks no row if its LIMIT reads a setting, or if it has LIMIT, OFFSET and a volatile select list.

Severity: promise (regression of 51cd7f56)
Trigger: plain use
Promise: C7; docs/clients.md: a cursor with FOR UPDATE locks all of its rows when it is declared. PostgreSQL locks them at each FETCH.
Expected: another session gets 55P03 for job 2 once it has been fetched, also after ROLLBACK TO a
    later savepoint.
"""

import support
from sql_support import execute_statement

QUERIES = ["SELECT id FROM jobs ORDER BY id LIMIT current_setting('app.batch_size')::int",
           "SELECT id, clock_timestamp() FROM jobs ORDER BY id LIMIT 2 OFFSET 1"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        worker, other = (support.connect(cluster.urls[0]) for _ in range(2))
        worker.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3); SET app.batch_size = 2")
        for query in ["SELECT id FROM jobs ORDER BY id LIMIT 2"] if is_control else QUERIES:
            for suffix in ("FETCH 2 pending", "FETCH 2 pending; SAVEPOINT batch; FETCH ALL pending; ROLLBACK TO batch; SELECT count(*) FROM jobs"):
                statement = f"BEGIN; DECLARE pending CURSOR FOR {query} FOR UPDATE SKIP LOCKED; {suffix}"
                worker.execute(statement)
                outcome = execute_statement(other, "SELECT id FROM jobs WHERE id = 2 FOR UPDATE NOWAIT")
                if outcome != "ERROR 55P03":
                    violations.append(f"after {statement}: expected ERROR 55P03, got {outcome}")
                worker.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
