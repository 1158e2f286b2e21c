"""ADD PRIMARY KEY on an unused table fails with 40001 beside DDL on other tables.

Severity: promise
Trigger: plain use. Another session runs DDL on another table for 25 s, as the other jobs of pg_restore --jobs do.
Promise: C3
Expected: the statement succeeds, at the latest when the other DDL has ended.
Got: "could not serialize access due to a concurrent schema change" after 20 s.
Cause: any other DDL aborts the rewrite of the table. RunOnline() left further attempts to the session, which retries for only 20 s.
"""

import concurrent.futures
import time

import support

ROW_COUNT = 30000
DDL_DURATION_S = 25
DDL_INTERVAL_S = 0.02


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        key_connection, ddl_connection = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        ddl_connection.execute("CREATE TABLE payments (id int NOT NULL); CREATE TABLE documents (id int)")
        ddl_connection.execute(f"INSERT INTO payments SELECT generate_series(1, {ROW_COUNT})")
        future = executor.submit(key_connection.execute, "ALTER TABLE payments ADD PRIMARY KEY (id)")
        deadline = time.monotonic() + (0 if is_control else DDL_DURATION_S)
        while time.monotonic() < deadline and not future.done():
            ddl_connection.execute(f"COMMENT ON TABLE documents IS '{time.monotonic()}'")
            time.sleep(DDL_INTERVAL_S)
        error = future.exception()
        return [f"ADD PRIMARY KEY gave {error!r}"] if error else []


support.run_reproduction(reproduce)
