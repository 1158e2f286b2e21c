"""Compares the rows that cursors and portals return and lock with those of PostgreSQL."""

import asyncio
import contextlib

import asyncpg
import psycopg
import pytest

SETUP = """
DROP TABLE IF EXISTS jobs, payouts;
CREATE TABLE jobs (id int PRIMARY KEY, state int, code int UNIQUE);
CREATE TABLE payouts (id int PRIMARY KEY, job_id int);
INSERT INTO jobs SELECT n, n / 4, n FROM generate_series(1, 12) n;
INSERT INTO payouts SELECT n, 13 - n FROM generate_series(1, 12) n;
"""
LOCKED_JOBS = "(SELECT * FROM jobs ORDER BY id FOR UPDATE)"
QUERIES = [
    "SELECT id FROM jobs ORDER BY id FOR UPDATE",
    "SELECT id FROM jobs WHERE id = 3 FOR UPDATE",
    "SELECT id FROM jobs WHERE code IN (1, 2, 3, 5, 7, 9) ORDER BY code FOR SHARE",
    "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE",
    "SELECT id FROM jobs ORDER BY id LIMIT 6 FOR UPDATE",
    "SELECT id FROM jobs ORDER BY id + 0 LIMIT (SELECT 5) OFFSET 1 FOR UPDATE NOWAIT",
    "SELECT id FROM jobs ORDER BY id LIMIT 6 FOR UPDATE SKIP LOCKED",
    "SELECT id FROM jobs ORDER BY id FETCH FIRST 6 ROWS WITH TIES FOR UPDATE",
    "SELECT jobs.id FROM jobs JOIN payouts ON job_id = jobs.id ORDER BY 1 FOR UPDATE",
    "SELECT id, (SELECT job_id FROM payouts WHERE id = state + 1) FROM jobs ORDER BY id FOR UPDATE",
    """SELECT id, (SELECT count(*) FROM payouts a JOIN payouts b ON b.id = a.job_id
                   WHERE a.id = state) FROM jobs ORDER BY id FOR UPDATE""",
    f"SELECT id FROM {LOCKED_JOBS} locked WHERE random() < 2 LIMIT 6",
    f"WITH locked AS {LOCKED_JOBS} SELECT id FROM locked WHERE id % 2 = 1",
    f"WITH locked AS {LOCKED_JOBS} SELECT 0 UNION ALL SELECT id FROM locked",
    """SELECT id FROM generate_series(1, 9) n,
       LATERAL (SELECT id FROM jobs WHERE id = n FOR UPDATE) locked""",
]
# A number fetches that many rows.
SCRIPTS = [
    [1, 1, 1, 2, 100],
    ["UPDATE jobs SET state = 0 WHERE id IN (1, 3)", 1, "DELETE FROM jobs WHERE id = 5", 2, 100],
    ["INSERT INTO jobs VALUES (0, 0, 0); DELETE FROM jobs WHERE id = 1", 100],
    ["SAVEPOINT a", 1, "ROLLBACK TO a", 1, "SAVEPOINT b", 1, "ROLLBACK TO b", 100],
]


async def run_script(url, query, script, is_declared):
    """Returns the result of each step, with the IDs that another session can lock after it."""
    options = psycopg.conninfo.conninfo_to_dict(url)
    async with contextlib.AsyncExitStack() as stack:
        worker = await asyncpg.connect(
            database=options["dbname"],
            **{name: options.get(name) for name in ("host", "port", "user", "password")})
        stack.push_async_callback(worker.close)
        observer = stack.enter_context(psycopg.connect(url))
        transaction = worker.transaction(isolation="repeatable_read")
        await transaction.start()
        stack.push_async_callback(transaction.rollback)
        if is_declared:
            await worker.execute(f"DECLARE pending CURSOR FOR {query}")
        else:
            portal = await worker.cursor(query)
        results = []
        for step in script:
            try:
                if isinstance(step, str):
                    result = await worker.execute(step)
                elif is_declared:
                    result = [tuple(row) for row in await worker.fetch(f"FETCH {step} pending")]
                else:
                    result = [tuple(row) for row in await portal.fetch(step)]
            except asyncpg.PostgresError as error:
                result = error.sqlstate
            unlocked_rows = observer.execute("SELECT id FROM jobs FOR UPDATE SKIP LOCKED")
            results.append((result, sorted(row[0] for row in unlocked_rows)))
            observer.rollback()
        return results


@pytest.fixture(scope="module")
def urls(cluster, postgresql_url):
    server_urls = [cluster.get_urls()[0], postgresql_url]
    for url in server_urls:
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(SETUP)
    return server_urls


@pytest.mark.parametrize("is_declared", [True, False])
@pytest.mark.parametrize("query", QUERIES)
def test_rows_are_locked_when_fetched(urls, query, is_declared):
    for script in SCRIPTS:
        actual, expected = (
            asyncio.run(run_script(url, query, script, is_declared)) for url in urls)
        assert actual == expected, script


@pytest.mark.parametrize("is_declared", [True, False])
def test_a_sort_above_the_locks_returns_no_row_whose_lock_was_undone(urls, is_declared):
    query = f"SELECT id FROM {LOCKED_JOBS} locked ORDER BY -id"
    for script in [*SCRIPTS[:3], [1, "SAVEPOINT a", 1, "ROLLBACK TO a", 100]]:
        actual, expected = (
            asyncio.run(run_script(url, query, script, is_declared)) for url in urls)
        assert actual == expected, script
    results = asyncio.run(run_script(urls[0], query, SCRIPTS[3][:4], is_declared))
    assert results[-1] == ("55000", list(range(1, 13)))


@pytest.mark.parametrize("clause", ["", "FOR UPDATE"])
@pytest.mark.parametrize("statement", [
    "DROP TABLE jobs", "TRUNCATE jobs", "ALTER TABLE jobs ALTER state TYPE text",
    "ALTER TABLE jobs DROP state"])
def test_a_cursor_keeps_its_rows_after_ddl(urls, statement, clause):
    """PostgreSQL gives 55006 for the DDL. Its manual only says that cursors are insensitive."""
    with psycopg.connect(urls[0]) as connection:
        connection.execute(f"DECLARE pending CURSOR FOR TABLE jobs ORDER BY id {clause}")
        rows = connection.execute("FETCH 2 pending").fetchall()
        connection.execute(statement)
        rows += connection.execute("FETCH ALL pending").fetchall()
        connection.rollback()
    assert rows == [(n, n // 4, n) for n in range(1, 13)]
