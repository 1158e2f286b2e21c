"""LIMIT 1 FOR UPDATE on a view or subquery with OFFSET and no LIMIT locks all of its rows.

Severity: minor (a regression against 45c4b11)
Trigger: plain use
Promise: G24, Q1
Expected: As in PostgreSQL and 45c4b11, one row is locked, and NOWAIT ignores the other rows.
Got: All 10 rows are locked, and NOWAIT fails with 55P03 for a row that the query does not return.
Cause: Since 0e73b00, MoveLocksBelowLimits() puts LockRows below the innermost Limit, where the
    count of the outer Limit does not bound it.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import support
from sql_support import execute_statement

SETUP = "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 10)"
UNLOCKED_ROW_COUNT_QUERY = "SELECT count(*) FROM (TABLE jobs FOR UPDATE SKIP LOCKED) unlocked"


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        worker, observer = (support.connect(cluster.urls[0]) for _ in range(2))
        worker.execute(SETUP)
        for clause in ["", "LIMIT 100"] if is_control else ["OFFSET 0"]:
            query = f"SELECT id FROM (TABLE jobs ORDER BY id {clause}) pending LIMIT 1 FOR UPDATE"
            for policy in "", "SKIP LOCKED":
                with worker.transaction():
                    worker.execute(f"{query} {policy}")
                    row_count = support.fetch_value(observer, UNLOCKED_ROW_COUNT_QUERY)
                if row_count != 9:
                    violations.append(f"{query} {policy}: {row_count} unlocked rows, expected 9")
            with observer.transaction():
                observer.execute("SELECT FROM jobs WHERE id = 10 FOR UPDATE")
                if (result := execute_statement(worker, f"{query} NOWAIT")) != ["1"]:
                    violations.append(f"{query} NOWAIT: got {result}, expected job 1")
    return violations


support.run_reproduction(reproduce)
