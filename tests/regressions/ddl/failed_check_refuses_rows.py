"""Beside concurrent DDL, a failed ADD CHECK still refuses rows after its error.

Severity: wrong
Trigger: plain use (--control runs no other DDL)
Promise: D12, Q1
Expected: a statement that has failed has no effect.
Got: an INSERT after the error fails with 23514.
Cause: every other DDL commit aborts the removal of the check, which gave up after 10 attempts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import support
from sql_support import execute_statement

DDL_CLIENT_COUNT = 12
DDL_DURATION_S = 4
ROUND_COUNT = 3
# The validation is slow, and fails at the last row, so that the other DDL starts before it ends.
ADD_CHECK = "ALTER TABLE fees ADD CONSTRAINT positive CHECK (fee * length(md5(repeat(id::text, 20000))) > 0)"


def run_ddl_loop(url):
    connection = support.connect(url)
    deadline = time.monotonic() + DDL_DURATION_S
    while time.monotonic() < deadline:
        execute_statement(connection, "COMMENT ON SCHEMA public IS 'text'")


def run_failing_alteration(url):
    connection = support.connect(url)
    return [execute_statement(connection, statement) for statement in (ADD_CHECK, "INSERT INTO fees (fee) VALUES (-1)")]


def is_check_enforced(connection):
    return execute_statement(connection, "INSERT INTO fees (fee) VALUES (-1); ROLLBACK") == "ERROR 23514"


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE fees (id serial PRIMARY KEY, fee int); INSERT INTO fees (fee) SELECT generate_series(3000, 0, -1)")
        for _ in range(ROUND_COUNT):
            with ThreadPoolExecutor(DDL_CLIENT_COUNT + 1) as pool:
                alteration = pool.submit(run_failing_alteration, cluster.urls[0])
                assert support.wait_until(lambda: alteration.done() or is_check_enforced(connection))
                list(pool.map(run_ddl_loop, [] if is_control else cluster.urls * (DDL_CLIENT_COUNT // 2)))
            if alteration.result() != ["ERROR 23514", "INSERT 0 1"]:
                return [f"ADD CHECK and the INSERT gave {alteration.result()}"]
    return []


support.run_reproduction(reproduce)
