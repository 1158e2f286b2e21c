"""FETCH 3 under a row limit of 1 advances its cursor by one row, so the next FETCH returns other rows than in PostgreSQL.

Severity: wrong
Trigger: plain use. A driver sends FETCH with a smaller row limit, as asyncpg's fetchrow() does.
Promise: Q1, C7
Expected: FETCH 3 consumes three rows, and the row limit only splits its result. The next FETCH 3 returns 4, 5 and 6, as in PostgreSQL 15.
Got: 2, 3 and 4. Likewise, EXECUTE under a row limit omits the errors and the nextval() calls of its later rows.
Cause: the portal of a FETCH shares its cursor's rows (src/coordinator/session/statement/utility_statements.cc:257).
  src/coordinator/session/protocol/extended_query.cc:288 extracts them only if the cursor locks rows.
Repeats: 3 of 3 runs; control, without a row limit, 0 of 1. Both 5a984fe and 45c4b11 have the bug.
"""

import asyncio

import asyncpg

import support


async def check_server(url, is_control):
    connection = await asyncpg.connect(url)
    await connection.execute("CREATE TABLE payouts (id int PRIMARY KEY); INSERT INTO payouts SELECT generate_series(1, 9)")
    async with connection.transaction():
        await connection.execute("DECLARE pending CURSOR FOR SELECT id FROM payouts ORDER BY id")
        await (connection.fetch if is_control else connection.fetchrow)("FETCH 3 pending")
        ids = [row["id"] for row in await connection.fetch("FETCH 3 pending")]
    return [] if ids == [4, 5, 6] else [f"expected the IDs [4, 5, 6] from the second FETCH, got {ids}"]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return asyncio.run(check_server(cluster.urls[0], is_control))


support.run_reproduction(reproduce)
