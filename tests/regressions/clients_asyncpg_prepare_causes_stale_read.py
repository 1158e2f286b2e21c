"""After asyncpg's prepare(), the connection's next statement or transaction misses commits that were acknowledged before it was sent.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: P1, C1
Expected: A read that is sent after an acknowledged commit sees it, as on PostgreSQL with its default settings.
Got: The prepared statement, an unrelated query and a new BEGIN block each return the balance from the time of prepare().
Cause: src/coordinator/session/query/query_execution.cc:101-102. Parse takes the transaction's snapshot. asyncpg ends prepare() with
    Flush and no Sync, so the implicit transaction stays open, and the first execution does not renew the unused snapshot.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import asyncio

import asyncpg

import support

QUERY = "SELECT balance FROM accounts WHERE id = $1"


async def read_in_transaction(reader, statement):
    async with reader.transaction():
        return await statement.fetchval(1)


async def check_reads(cluster, is_control):
    writer = support.connect(cluster.urls[0])
    writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    writer.execute("INSERT INTO accounts VALUES (1, 100)")
    reads = {"the prepared statement": lambda reader, statement: statement.fetchval(1),
             "an unrelated query": lambda reader, statement: reader.fetchval("SELECT sum(balance) FROM accounts"),
             "a new transaction": read_in_transaction}
    violations = []
    for description, read_balance in reads.items():
        reader = await asyncpg.connect(cluster.urls[1])
        statement = None if is_control else await reader.prepare(QUERY)
        expected = support.fetch_value(writer, "UPDATE accounts SET balance = balance - 10 RETURNING balance")
        await asyncio.sleep(1)
        balance = await read_balance(reader, statement or await reader.prepare(QUERY))
        if balance != expected:
            violations.append(f"{description} read {balance} one second after the commit of {expected}")
        await reader.close()
    return violations


def reproduce(is_control):
    with support.start_cluster() as cluster:
        return asyncio.run(check_reads(cluster, is_control))


support.run_reproduction(reproduce)
