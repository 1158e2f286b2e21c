"""VACUUM FULL gives 40001 without any fault if unrelated DDL, such as a REFRESH, commits while it rewrites a table.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: G16, G17: one autocommit statement is retried after a conflict. docs/applications.md names only a failover as a cause of this 40001.
Expected: VACUUM FULL succeeds, as the rewrite by ALTER TABLE of the control does.
Got: 40001 "could not serialize access due to a concurrent schema change", and no value is erased.
Cause: src/coordinator/session/statement/full_vacuum.cc:107: RunFullVacuum() calls PreventRetry(), and does not itself repeat the
    transaction that rewrites a table.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import concurrent.futures

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        eraser, other = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        eraser.execute("CREATE TABLE cards (id int PRIMARY KEY, holder int, cvv int); CREATE MATERIALIZED VIEW report AS SELECT 1 AS total")
        eraser.execute("INSERT INTO cards SELECT id, id, 123 FROM generate_series(1, 300000) AS id")
        eraser.execute("ALTER TABLE cards DROP COLUMN cvv")
        text = "ALTER TABLE cards ALTER holder TYPE text" if is_control else "VACUUM FULL cards"
        with concurrent.futures.ThreadPoolExecutor() as executor:
            rewrite = executor.submit(eraser.execute, text)
            support.wait_until(lambda: rewrite.done() or support.fetch_value(other, "SELECT count(*) FROM pg_locks WHERE granted") > 0)
            other.execute("REFRESH MATERIALIZED VIEW report")
            try:
                rewrite.result()
            except psycopg.errors.SerializationFailure as error:
                return [f"{text} gave 40001 {error.diag.message_primary!r}, expected success"]
    return []


support.run_reproduction(reproduce)
