"""A cursor or a row limit evaluates rows that the client never fetches: they take session advisory locks, move currval and raise errors.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, C1, C7
Expected: As in PostgreSQL, fetching one row takes one advisory lock and draws one sequence value, and an unfetched row raises no error.
Got: asyncpg's fetchval() leaves 99 advisory locks after the client has unlocked its one job; currval is 100 after the fetched value 1;
    the first row fails with 22012 because of the third.
Cause: src/coordinator/session/state/portal_rows.cc:24 and src/sql/executor/execution.cc:77 produce kBatchRowCount rows whatever
    the row limit is, also for a plan with volatile functions.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import asyncio

import asyncpg

import support


async def fetch_first_rows(url, limit_clause):
    connection = await asyncpg.connect(url)
    violations = []
    job_id = await connection.fetchval(f"SELECT id FROM generate_series(1, 100) AS id WHERE pg_try_advisory_lock(id) {limit_clause}")
    await connection.execute("SELECT pg_advisory_unlock($1)", job_id)
    if lock_count := await connection.fetchval("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"):
        violations.append(f"{lock_count} advisory locks remain after the only returned job was unlocked")

    await connection.execute("CREATE SEQUENCE numbers")
    async with connection.transaction():
        await connection.execute(f"DECLARE drawn CURSOR FOR SELECT nextval('numbers') FROM generate_series(1, 100) {limit_clause}")
        fetched_value = await connection.fetchval("FETCH 1 FROM drawn")
        if (current_value := await connection.fetchval("SELECT currval('numbers')")) != fetched_value:
            violations.append(f"currval is {current_value} after the fetched value {fetched_value}")

    try:
        await connection.fetchval(f"SELECT 10 / (3 - id) FROM generate_series(1, 5) AS id {limit_clause}")
    except asyncpg.DivisionByZeroError:
        violations.append("fetching the first row failed with 22012, which only the third row raises")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return asyncio.run(fetch_first_rows(cluster.urls[0], "LIMIT 1" if is_control else ""))


support.run_reproduction(reproduce)
