"""With clock_timestamp() in its condition, a portal locks all rows for one fetched row, and a locking cursor returns a deleted row.

Severity: wrong (also at 7fa759d)
Trigger: plain use
Promise: Q1, G24; docs/clients.md, Statements and cursors, whose exceptions do not include a volatile function without LIMIT or OFFSET
Expected: as in PostgreSQL 15, two workers claim the jobs 1 and 2 with fetchval(), and the cursor omits the deleted job 2.
Got: the second worker finds no job, and the cursor returns job 2.
Cause: HasOnlyOutermostLocks() in src/sql/planner/planner.cc calls HasSideEffects(), which holds for any volatile function in WHERE or
  ORDER BY. That disables both CanLockOnDemand() and CanRecheckRows().
Repeats: 3 of 3 runs; control, with now(), 0 of 1.
"""

import asyncio

import asyncpg

import support


async def check_server(url, is_control):
    first, second = [await asyncpg.connect(url) for _ in range(2)]
    await first.execute("CREATE TABLE jobs (id int PRIMARY KEY, due timestamptz); INSERT INTO jobs SELECT generate_series(1, 3), '2020-01-01'")
    query = f"SELECT id FROM jobs WHERE due <= {'now' if is_control else 'clock_timestamp'}() ORDER BY id FOR UPDATE SKIP LOCKED"
    violations = []
    async with first.transaction(), second.transaction():
        job_ids = [await worker.fetchval(query) for worker in (first, second)]
        if job_ids != [1, 2]:
            violations.append(f"the workers claimed {job_ids}; expected [1, 2]")
    async with first.transaction():
        await first.execute(f"DECLARE pending CURSOR FOR {query}; DELETE FROM jobs WHERE id = 2")
        job_ids = [row["id"] for row in await first.fetch("FETCH ALL pending")]
        if job_ids != [1, 3]:
            violations.append(f"the cursor returned {job_ids}; expected [1, 3]")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        return asyncio.run(check_server(cluster.urls[0], is_control))


support.run_reproduction(reproduce)
