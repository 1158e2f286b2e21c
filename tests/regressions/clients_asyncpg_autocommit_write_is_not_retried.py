"""With asyncpg, an autocommit UPDATE that is not in the driver's statement cache gets 40001 instead of the server-side retry.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: G16, C1
Expected: docs/clients.md lists one autocommit statement as whole, so the UPDATE waits for the row's holder and then succeeds.
Got: 40001 at a connection's first execution of the statement, and at every execution with statement_cache_size=0.
Cause: src/coordinator/session/protocol/session.cc:146 and 168-176. The Flush after asyncpg's Parse and Describe removes the checkpoint,
    and Bind sets no new one because the implicit transaction is already open, although it has executed nothing.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import asyncio

import asyncpg

import support

UPDATE = "UPDATE accounts SET balance = balance + $1 WHERE id = 1"


async def update_contended_row(cluster, is_control):
    competitor = support.connect(cluster.urls[1])
    competitor.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
    client = await asyncpg.connect(cluster.urls[0])
    if is_control:
        await client.execute(UPDATE, 0)
    competitor.execute("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1")
    asyncio.get_running_loop().call_later(1, competitor.execute, "COMMIT")
    try:
        await client.execute(UPDATE, 5)
    except asyncpg.SerializationError as error:
        return [f"the autocommit UPDATE got 40001: {error}"]
    return []


def reproduce(is_control):
    with support.start_cluster() as cluster:
        return asyncio.run(update_contended_row(cluster, is_control))


support.run_reproduction(reproduce)
