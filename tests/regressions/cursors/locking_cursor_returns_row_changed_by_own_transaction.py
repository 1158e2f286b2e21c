"""A cursor with FOR UPDATE returns the old version of a row that its own transaction has updated, so a canceled payout is paid.

Severity: wrong
Trigger: plain use
Promise: Q1, C1, C7
Expected: as in PostgreSQL 15, a locking cursor omits a row that a later statement of its transaction has updated or deleted. A worker
that pays each pending payout, and cancels the other payouts of the same invoice, pays payouts 1 and 2.
Got: the cursor returns payout 3 as 'pending' after the worker has canceled it, and the worker pays the invoice twice. A portal with a row
limit (asyncpg's cursor, JDBC's fetch size) omits a deleted row, but not an updated one. DECLARE returns both.
Cause: a portal scans under its first command ID, and locks under a later one (src/sql/executor/execution.cc:70). LockKeyOperator
(write_operators.cc) drops an updated row only with `drops_updated_rows`, which is for WITH queries. DECLARE stores all rows when it locks
them (src/coordinator/session/statement/utility_statements.cc:217), and FETCH does not check them again.
Repeats: 3 of 3 runs; control, which cancels the payout before the cursor opens, 0 of 1.
"""

import asyncio
import itertools

import asyncpg

import support

QUERY = "SELECT id, invoice FROM payouts WHERE state = 'pending' ORDER BY id FOR UPDATE"
QUERIES = [f"{QUERY} {suffix}" for suffix in ["", "NOWAIT", "SKIP LOCKED", "LIMIT 10", "SKIP LOCKED LIMIT 10"]] + [
    QUERY.replace("UPDATE", "SHARE"),
    QUERY.replace("invoice", "invoice, random()"),
    QUERY.replace("invoice", "invoice, (SELECT count(*) FROM payouts other WHERE other.invoice = payouts.invoice)"),
    QUERY.replace("WHERE", "JOIN (SELECT id FROM payouts) other USING (id) WHERE"),
]
CANCEL_DUPLICATES = "UPDATE payouts SET state = 'canceled' WHERE invoice = $1 AND id > $2"


async def pay_pending_payouts(url, query, uses_declare, is_control):
    """Returns the IDs of the paid payouts."""
    connection = await asyncpg.connect(url)
    await connection.execute("""DROP TABLE IF EXISTS payouts; CREATE TABLE payouts (id int PRIMARY KEY, invoice int, state text);
                                INSERT INTO payouts VALUES (1, 70, 'pending'), (2, 80, 'pending'), (3, 70, 'pending')""")
    async with connection.transaction():
        if is_control:
            await connection.execute(CANCEL_DUPLICATES, 70, 1)
        if uses_declare:
            await connection.execute(f"DECLARE pending CURSOR FOR {query}")
        else:
            cursor = await connection.cursor(query)
        while row := await (connection.fetchrow("FETCH pending") if uses_declare else cursor.fetchrow()):
            await connection.execute("UPDATE payouts SET state = 'paid' WHERE id = $1", row["id"])
            await connection.execute(CANCEL_DUPLICATES, row["invoice"], row["id"])
    return await connection.fetchval("SELECT array_agg(id ORDER BY id) FROM payouts WHERE state = 'paid'")


def check_server(url, is_control):
    violations = []
    for query, uses_declare in itertools.product(QUERIES, [False, True]):
        paid_ids = asyncio.run(pay_pending_payouts(url, query, uses_declare, is_control))
        if paid_ids != [1, 2]:
            violations.append(f"{query}, {uses_declare=}: expected the paid IDs [1, 2], got {paid_ids}")
    connection = support.connect(url)
    connection.execute("BEGIN; DECLARE first_two CURSOR FOR SELECT id FROM payouts ORDER BY id LIMIT 2 FOR UPDATE")
    connection.execute(f"UPDATE payouts SET state = 'pending' WHERE id = {3 if is_control else 2}")
    rows = connection.execute("FETCH ALL first_two").fetchall()
    return violations + ([] if rows == [(1,), (2 if is_control else 3,)] else [f"a cursor with LIMIT 2 returned {rows}"])


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
