"""asyncpg's fetchrow() of SELECT ... FOR UPDATE SKIP LOCKED returns one row but locks all, so a second worker finds an empty queue.

Severity: wrong
Trigger: plain use
Promise: C1, G24, Q1
Expected: As in PostgreSQL, Execute with a row limit of 1 locks one row, and the second worker gets job 2.
Got: The second worker gets no row, although 9 of 10 jobs were returned to nobody. Only DECLARE is documented to lock all rows.
Cause: src/coordinator/session/protocol/extended_query.cc:189-191. A plan that acquires locks runs to its end whatever the row limit is,
    also a SELECT with a locking clause.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import asyncio

import asyncpg

import support


async def claim_jobs(cluster, is_control):
    workers = [await asyncpg.connect(url) for url in cluster.urls]
    await workers[0].execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 10)")
    query = f"SELECT id FROM jobs ORDER BY id {'LIMIT 1' if is_control else ''} FOR UPDATE SKIP LOCKED"
    job_ids = []
    for worker in workers:
        await worker.execute("BEGIN")
        row = await worker.fetchrow(query)
        job_ids.append(row and row["id"])
    if job_ids != [1, 2]:
        return [f"the workers got the jobs {job_ids}, expected [1, 2]"]
    if is_control:
        return []

    # A resumed portal's locks belong to the savepoint within which it was resumed.
    for worker in workers:
        await worker.execute("ROLLBACK; SELECT count(*) FROM jobs")
    first_free_ids = []
    async with workers[0].transaction():
        cursor = await workers[0].cursor(query)
        for step in [lambda: cursor.fetch(2), lambda: workers[0].execute("SAVEPOINT later"), lambda: cursor.fetch(3),
                     lambda: workers[0].execute("ROLLBACK TO later; SELECT count(*) FROM jobs")]:
            await step()
            await workers[1].execute("BEGIN")
            first_free_ids.append(await workers[1].fetchval(query))
            await workers[1].execute("ROLLBACK; SELECT count(*) FROM jobs")  # The scan follows the release on each link.
    return [] if first_free_ids == [3, 3, 6, 3] else [f"the first free jobs were {first_free_ids}, expected [3, 3, 6, 3]"]


def reproduce(is_control):
    with support.start_cluster() as cluster:
        return asyncio.run(claim_jobs(cluster, is_control))


support.run_reproduction(reproduce)
