"""A client's retry is not recognized if its driver prepared the first statement in the first attempt, so it gets 40001 again on the same row.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: G18, C1
Expected: The retry starts with the same statement and parameters, so it reserves the row of its conflict and commits.
Got: With asyncpg, on an idle coordinator, the retry fails with 40001 on the same row.
Cause: src/coordinator/session/state/transaction_block.cc:44-48 hashes the raw input instead of the statement and its parameters.
    The first attempt starts with Parse, and the retry with Bind.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import asyncio

import asyncpg

import support

QUERY = "SELECT balance FROM accounts WHERE id = $1"
UPDATE = "UPDATE accounts SET balance = balance - 1 WHERE id = 1"


async def attempt_debit(client, competitor):
    """Returns whether the debit committed. The competitor updates the account between the read and the write."""
    await client.execute("BEGIN")
    await client.fetch(QUERY, 1)
    competing_update = asyncio.create_task(competitor.execute(UPDATE))
    await asyncio.wait([competing_update], timeout=0.4)
    try:
        await client.execute(UPDATE)
    except asyncpg.SerializationError:
        pass
    command_tag = await client.execute("COMMIT")
    await competing_update
    return command_tag == "COMMIT"


async def retry_debit(cluster, is_control):
    client, competitor = [await asyncpg.connect(url) for url in cluster.urls]
    await client.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
    if is_control:
        await client.fetch(QUERY, 1)
    has_committed = await attempt_debit(client, competitor) or await attempt_debit(client, competitor)
    return [] if has_committed else ["the retry got 40001 on account 1 again"]


def reproduce(is_control):
    with support.start_cluster() as cluster:
        return asyncio.run(retry_debit(cluster, is_control))


support.run_reproduction(reproduce)
