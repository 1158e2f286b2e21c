"""FOR UPDATE without SKIP LOCKED locks all rows, although a portal's row limit, or a LIMIT outside its WITH query, returns only one.

Open: see the known issues in README.md.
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


async def check_locked_rows(cluster, is_control):
    violations = []
    holder, observer = [await asyncpg.connect(url) for url in cluster.urls]
    for table_name, template in [("portal_jobs", "{}"), ("with_jobs", "WITH locked AS ({}) SELECT id FROM locked LIMIT 1")]:
        await holder.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY); INSERT INTO {table_name} SELECT generate_series(1, 10)")
        query = template.format(f"SELECT id FROM {table_name} ORDER BY id {'LIMIT 1 ' if is_control else ''}FOR UPDATE")
        async with holder.transaction():
            job_id = await holder.fetchval(query)  # Sends Execute with a row limit of 1.
            unlocked_count = len(await observer.fetch(f"SELECT id FROM {table_name} FOR UPDATE SKIP LOCKED"))
        if (job_id, unlocked_count) != (1, 9):
            violations.append(f"{query} returned job {job_id} and left {unlocked_count} rows unlocked; expected job 1 and 9 rows")
    return violations


def reproduce(is_control):
    with support.start_cluster() as cluster:
        return asyncio.run(check_locked_rows(cluster, is_control))


support.run_reproduction(reproduce)
