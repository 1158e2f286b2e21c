"""asyncpg's Cursor.forward() fails on a new cursor with FOR UPDATE, and aborts the transaction.

Severity: promise
Trigger: plain use
Promise: C1, C7
Expected: forward(2) skips two rows, and the next row has the ID 3, as in PostgreSQL.
Got: 55000: portal cannot be run.
Cause: src/coordinator/session/protocol/extended_query.cc:134 does not start a named portal that
    acquires locks at Bind, and statement/utility_statements.cc:213 refuses MOVE and FETCH on a
    portal that has not started.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import asyncio

import asyncpg

import support


async def check_cursor(url, locking_clause):
    connection = await asyncpg.connect(url)
    await connection.execute("CREATE TABLE jobs (id int PRIMARY KEY)")
    await connection.execute("INSERT INTO jobs SELECT generate_series(1, 5)")
    try:
        async with connection.transaction():
            cursor = await connection.cursor(f"SELECT id FROM jobs ORDER BY id {locking_clause}")
            await cursor.forward(2)
            row = await cursor.fetchrow()
    except asyncpg.ObjectNotInPrerequisiteStateError as error:
        return [f"forward(2) failed with {error.sqlstate}: {error}"]
    return [] if row["id"] == 3 else [f"expected the ID 3, got {row['id']}"]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return asyncio.run(check_cursor(cluster.urls[0], "" if is_control else "FOR UPDATE"))


support.run_reproduction(reproduce)
