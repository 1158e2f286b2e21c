"""FOR UPDATE without SKIP LOCKED locks all rows, although a portal's row limit, or a LIMIT outside its WITH query, returns only one.

Severity: promise
Trigger: plain use
Promise: G24, Q1 (docs/clients.md states the behavior of portals)
Expected: as in PostgreSQL, only job 1 is locked, so another session locks the other 9.
Got: the other session finds no unlocked job.
Cause: only SKIP LOCKED locks rows as its consumer requests them. Any other locking clause runs to its end on the data nodes.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import asyncio

import asyncpg

import support

JOBS = "SELECT id FROM jobs ORDER BY id"
# A query, the row limit of its portal or None, and the number of rows that PostgreSQL 15 locks.
CONTROL_CASES = [(f"{JOBS} LIMIT 1 FOR UPDATE", 1, 1), (f"{JOBS} FOR UPDATE", None, 10), (f"{JOBS} FOR UPDATE", 20, 10)]
CASES = CONTROL_CASES + [
    (f"{JOBS} FOR UPDATE", 1, 1),
    (f"{JOBS} FOR SHARE NOWAIT", 3, 3),
    (f"{JOBS} LIMIT 5 OFFSET 1 FOR UPDATE SKIP LOCKED", 1, 2),
    ("SELECT id FROM jobs WHERE id IN (1, 2, 3) FOR UPDATE", 1, 1),
    ("SELECT id FROM jobs WHERE state = 0 AND state + 1 = 1 AND state + 2 = 2 AND state + 3 = 3 FOR UPDATE", 1, 1),
    (f"WITH locked AS ({JOBS} FOR UPDATE) SELECT id FROM locked LIMIT 1", None, 1),
    (f"WITH locked AS ({JOBS} FOR UPDATE), copied AS MATERIALIZED (TABLE locked) SELECT id FROM copied LIMIT 2", None, 2),
    (f"WITH locked AS ({JOBS} FOR UPDATE) SELECT count(*) FROM locked LIMIT 1", None, 10),
    (f"SELECT id FROM ({JOBS} LIMIT 5 FOR UPDATE) locked LIMIT 1", None, 1),
    (f"SELECT id, other.state FROM ({JOBS} LIMIT 5 FOR UPDATE) locked JOIN jobs other USING (id) LIMIT 1", None, 1),
    ("SELECT EXISTS (SELECT FROM jobs FOR UPDATE)", None, 1),
]


async def check_locked_rows(urls, cases):
    violations = []
    holder, observer = [await asyncpg.connect(url) for url in urls]
    await holder.execute("CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 10), 0")
    for query, row_limit, expected_count in cases:
        async with holder.transaction():
            jobs = await ((await holder.cursor(query)).fetch(row_limit) if row_limit else holder.fetch(query))
            locked_ids = set(range(1, 11)) - {job["id"] for job in await observer.fetch("SELECT id FROM jobs FOR UPDATE SKIP LOCKED")}
        locked_count = len(locked_ids)
        if "id" in jobs[0].keys():
            job_ids = [job["id"] for job in jobs]
            expected_ids = list(range(2 if "OFFSET" in query else 1, expected_count + 1)) if JOBS in query else sorted(locked_ids)
            if job_ids != expected_ids or not locked_ids.issuperset(job_ids):
                violations.append(f"{query} returned {job_ids} and locked {locked_ids}; expected {expected_ids}")
        if locked_count != expected_count:
            violations.append(f"{query} with the row limit {row_limit} locked {locked_count} rows; expected {expected_count}")
    async with holder.transaction():
        async for job in holder.cursor(f"{JOBS} FOR UPDATE", prefetch=3):
            await holder.execute("UPDATE jobs SET id = id + 10 WHERE id = $1", job["id"])
    if (job_ids := [job["id"] for job in await holder.fetch(JOBS)]) != list(range(11, 21)):
        violations.append(f"the updates between the fetches of a portal left the IDs {job_ids}")
    await holder.execute("CREATE TABLE rates (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION; INSERT INTO rates SELECT generate_series(1, 9)")
    async with holder.transaction():
        cursor = await holder.cursor("SELECT id FROM rates ORDER BY -id LIMIT 5 FOR UPDATE")
        await cursor.fetch(1)
        await holder.execute("DELETE FROM rates WHERE id = 7")
        if (row_count := 1 + len(await cursor.fetch(9))) != 5:
            violations.append(f"a portal with LIMIT 5 returned {row_count} rows after a DELETE")
    return violations


def reproduce(is_control):
    with support.start_cluster() as cluster:
        return asyncio.run(check_locked_rows(cluster.urls, CONTROL_CASES if is_control else CASES))


support.run_reproduction(reproduce)
