"""A cursor or row-limited portal with LIMIT and FOR UPDATE fails on a row beyond its LIMIT, although the plain query succeeds.

Severity: promise (regression of 51cd7f56)
Trigger: plain use
Promise: Q1, C1
Expected: the IDs 1 and 2, as in PostgreSQL 15 with an index scan, at 7fa759d, and without a row limit.
Got: 22P02 from row 6, in asyncpg's fetchrow() and in DECLARE.
Cause: BuildNode(LockRows) in src/sql/planner/modification_nodes.cc resets child_request.limit if the plan rechecks its rows. The scans
  then evaluate the condition for a whole batch, and report the error of a row that is not needed.
Repeats: 3 of 3 runs; control, without a row limit, 0 of 1.
"""

import asyncio

import asyncpg

import support

QUERY = "SELECT id FROM imports WHERE amount::int > 0 ORDER BY id LIMIT 2 FOR UPDATE"


async def check_server(url, is_control):
    connection = await asyncpg.connect(url)
    await connection.execute("CREATE TABLE imports (id int PRIMARY KEY, amount text); INSERT INTO imports SELECT generate_series(1, 100), '1';"
                             "UPDATE imports SET amount = 'x' WHERE id = 6")
    calls = [(connection.fetchrow, QUERY), (connection.execute, f"DECLARE pending CURSOR FOR {QUERY}; FETCH ALL pending")]
    violations = []
    for method, statement in [(connection.fetch, QUERY)] if is_control else calls:
        try:
            async with connection.transaction():
                await method(statement)
        except asyncpg.DataError as error:
            violations.append(f"{method.__name__}({statement}): expected no error, got {error.sqlstate}")
    async with connection.transaction():
        # The LIMIT ends between the two rows with ID 2.
        await connection.execute("DECLARE joined CURSOR FOR SELECT id FROM imports, generate_series(1, 2) ORDER BY id LIMIT 3 FOR UPDATE OF imports;"
                                 "DELETE FROM imports WHERE id = 1")
        row_ids = [row["id"] for row in await connection.fetch("FETCH ALL joined")]
        if row_ids != [2, 2, 3]:
            violations.append(f"after the deletion of row 1: expected [2, 2, 3], got {row_ids}")
    return violations


def reproduce(is_control):
    with support.start_cluster(group_count=3, coordinator_count=1) as cluster:
        return asyncio.run(check_server(cluster.urls[0], is_control))


support.run_reproduction(reproduce)
