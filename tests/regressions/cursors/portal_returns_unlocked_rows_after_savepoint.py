"""A portal with FOR UPDATE returns unlocked rows if its first fetch was rolled back to a savepoint, so two workers get one job.

Severity: wrong answer (two transactions hold one row FOR UPDATE, and both commit)
Trigger: plain use (an asyncpg cursor whose jobs are each fetched in a nested transaction, of which the first fails)
Promise: G9, G24
Expected: a row that is fetched after the ROLLBACK TO is locked, as in PostgreSQL, or the fetch fails.
Got: no further row of the portal is locked. A second worker gets the same job with SKIP LOCKED, and both commit a payout for it.
Cause: a plan without can_lock_on_demand (src/sql/planner/planner.cc: a subquery in the select list, LIMIT, OFFSET, WITH) locks all
rows at its first Execute, and stores them. That Execute can follow a savepoint that is younger than the portal, so the ROLLBACK TO
releases all locks, and keeps the portal with its rows. In 0dd6aaf the query with SKIP LOCKED passes, and the other one fails too.
Repeats: 3 of 3 runs; control 0 of 2. The control releases the savepoint instead.
"""

import asyncio

import asyncpg

import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_parse, list_sqlstates

QUERIES = [
    "SELECT id, (SELECT count(*) FROM payouts WHERE job_id = id) FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED",
    "SELECT id FROM jobs ORDER BY id LIMIT 10 FOR UPDATE",
]
PAYOUT_STATEMENT = "INSERT INTO payouts VALUES ($1)"

QUEUE_QUERY = "SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED"
# These lock or write all rows at the first Execute.
EAGER_QUERIES = ["SELECT id FROM (TABLE jobs FOR UPDATE) locked ORDER BY -id LIMIT 10", "DELETE FROM jobs RETURNING id"]
ON_DEMAND_QUERIES = QUERIES + [
    QUEUE_QUERY,
    "SELECT id FROM jobs FOR UPDATE",
    "SELECT id FROM jobs ORDER BY id OFFSET 1 FOR SHARE",
    "SELECT id FROM jobs ORDER BY id LIMIT 9 OFFSET 1 FOR UPDATE SKIP LOCKED",
    "WITH claimed AS MATERIALIZED (SELECT id FROM jobs FOR UPDATE) SELECT id FROM claimed",
]
# (query of the portal, steps, expected results). The step "execute" is an Execute with a row limit of 1.
PORTAL_CASES = [
    *[(query, "SAVEPOINT a; execute; ROLLBACK TO a; execute; ROLLBACK TO a; execute", "locked 55000 55000") for query in EAGER_QUERIES],
    *[(query, "execute; SAVEPOINT a; execute; ROLLBACK TO a; execute", "locked locked locked") for query in EAGER_QUERIES],
    *[(query, "SAVEPOINT a; execute; ROLLBACK TO a; execute; ROLLBACK TO a; execute", "locked locked locked") for query in ON_DEMAND_QUERIES],
    (EAGER_QUERIES[0], "SAVEPOINT a; execute; SAVEPOINT b; ROLLBACK TO b; execute; ROLLBACK TO a; execute", "locked locked 55000"),
    (EAGER_QUERIES[0], "SAVEPOINT a; execute; RELEASE a; SAVEPOINT a; ROLLBACK TO a; execute", "locked locked"),
    (EAGER_QUERIES[0], "SAVEPOINT a; ROLLBACK TO a; execute", "locked"),
    (EAGER_QUERIES[0], "SAVEPOINT a; FETCH {portal}; SELECT 1 / 0; ROLLBACK TO a; FETCH {portal}", "locked 22012 55000"),
    (EAGER_QUERIES[0], "SAVEPOINT a; MOVE {portal}; ROLLBACK TO a; execute", "55000"),
    (EAGER_QUERIES[0], "SAVEPOINT a; MOVE 10 {portal}; ROLLBACK TO a; execute", ""),
    (QUEUE_QUERY, f"DECLARE jobs CURSOR FOR {QUERIES[0]}; SAVEPOINT a; FETCH jobs; ROLLBACK TO a; FETCH jobs", "locked locked"),
    ("SELECT id FROM jobs", "SAVEPOINT a; execute; ROLLBACK TO a; execute", "unlocked unlocked"),
]


async def run_workers(url, query, is_control):
    worker, competitor = [await asyncpg.connect(url) for _ in range(2)]
    await worker.execute("DROP TABLE IF EXISTS jobs, payouts; CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE payouts (job_id int)")
    await worker.execute("INSERT INTO jobs SELECT g FROM generate_series(1, 10) g")
    try:
        async with worker.transaction():
            cursor = await worker.cursor(query)
            await worker.execute("SAVEPOINT job")
            await cursor.fetchrow()
            await worker.execute("RELEASE job" if is_control else "ROLLBACK TO job")
            job_id = (await cursor.fetchrow())["id"]
            async with competitor.transaction():
                if await competitor.fetch("SELECT id FROM jobs WHERE id = $1 FOR UPDATE SKIP LOCKED", job_id):
                    await competitor.execute(PAYOUT_STATEMENT, job_id)
            await worker.execute(PAYOUT_STATEMENT, job_id)
    except (asyncpg.SerializationError, asyncpg.InvalidCursorNameError, asyncpg.ObjectNotInPrerequisiteStateError):
        return []
    payout_count = await worker.fetchval("SELECT count(*) FROM payouts")
    return [] if payout_count == 1 else [f"{payout_count} workers locked and paid job {job_id} at the same time: {query}"]


async def check_portal_cases(url):
    worker, competitor = [await asyncpg.connect(url, statement_cache_size=0) for _ in range(2)]
    await worker.execute("INSERT INTO jobs SELECT generate_series(11, 3000)")  # More than one batch.
    violations = []
    for query, steps, expected in PORTAL_CASES:
        transaction = worker.transaction()
        await transaction.start()
        cursor = await worker.cursor(query)
        portal_name = await worker.fetchval("SELECT name FROM pg_cursors")
        results = []
        for step in steps.format(portal=portal_name).split("; "):
            try:
                rows = await (cursor.fetch(1) if step == "execute" else worker.fetch(step))
            except asyncpg.PostgresError as error:
                results.append(error.sqlstate)
                continue
            for row in rows:
                is_unlocked = await competitor.fetch("SELECT id FROM jobs WHERE id = $1 FOR UPDATE SKIP LOCKED", row["id"])
                results.append("unlocked" if is_unlocked else "locked")
        await transaction.rollback()
        if results != expected.split():
            violations.append(f"{query}: {steps}: expected {expected.split()}, got {results}")
    return violations


def check_canceled_fetch(url):
    worker = WireConnection(url)
    worker.run_query("BEGIN")
    query = "SELECT repeat('x', 20000) || id FROM jobs FOR UPDATE SKIP LOCKED"  # The result exceeds the socket buffers.
    worker.send_bytes(encode_parse(query) + encode_bind(portal_name="jobs") + encode_execute("jobs", row_limit=1) + SYNC)
    worker.read_until()
    worker.run_query("SAVEPOINT a")
    worker.send_bytes(encode_execute("jobs") + SYNC)
    worker.read_until(b"D")
    worker.login.cancel()
    sqlstates = list_sqlstates(worker.read_until() + worker.run_query("ROLLBACK TO a; FETCH jobs"))
    return [] if sqlstates == ["57014", "55000"] else [f"a canceled fetch and the next one: expected 57014 and 55000, got {sqlstates}"]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        violations = [violation for query in QUERIES for violation in asyncio.run(run_workers(cluster.urls[0], query, is_control))]
        return violations if is_control else violations + asyncio.run(check_portal_cases(cluster.urls[0])) + check_canceled_fetch(cluster.urls[0])


support.run_reproduction(reproduce)
