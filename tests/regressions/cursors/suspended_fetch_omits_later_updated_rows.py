"""The result of one FETCH or EXECUTE statement depends on the driver's fetch size: it lacks the rows that are updated while it is read.

Severity: wrong
Trigger: plain use
Promise: Q1, C1
Expected: as in PostgreSQL 15 and at 7fa759d, FETCH ALL of a locking cursor, and EXECUTE of a locking query, run to their end at the first
Execute message. A row limit only splits the result, which has the IDs 1, 2 and 3.
Got: the IDs 1 and 3, if the transaction updates row 2 between two Execute messages.
Cause: the portal of these utility statements reads its rows on demand (src/coordinator/session/statement/utility_statements.cc), where
PostgreSQL stores them. Since 11994f01 and 7dabc7d8, such a read omits the rows that the transaction has updated.
Repeats: 3 of 3 runs; control, which reads all rows with one Execute message, 0 of 1.
"""

import asyncio

import asyncpg

import support

QUERY = "SELECT id FROM payouts ORDER BY id FOR UPDATE"
CASES = [(f"DECLARE pending CURSOR FOR {QUERY}", "FETCH ALL pending"), (f"PREPARE pending AS {QUERY}", "EXECUTE pending")]


async def check_server(url, is_control):
    connection = await asyncpg.connect(url)
    await connection.execute("CREATE TABLE payouts (id int PRIMARY KEY, note text); INSERT INTO payouts VALUES (1), (2), (3)")
    violations = []
    for definition, statement in CASES:
        async with connection.transaction():
            await connection.execute(definition)
            portal = await connection.cursor(statement)
            rows = await portal.fetch(3 if is_control else 1)
            await connection.execute("UPDATE payouts SET note = 'checked' WHERE id = 2")
            ids = [row["id"] for row in rows + await portal.fetch(3)]
            if ids != [1, 2, 3]:
                violations.append(f"{statement}: expected the IDs [1, 2, 3], got {ids}")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return asyncio.run(check_server(cluster.urls[0], is_control))


support.run_reproduction(reproduce)
