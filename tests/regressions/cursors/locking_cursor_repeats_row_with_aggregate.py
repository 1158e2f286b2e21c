"""A cursor with LIMIT and FOR UPDATE OF returns an account twice and loses another, if it joins an aggregate that depends on the row order.

Severity: wrong (regression of c81528dd)
Trigger: plain use. The joined subquery has array_agg() or string_agg() without ORDER BY, its scan takes over 50 ms, and the transaction
  updates a row ahead of the cursor.
Promise: Q1, Q4, C7
Expected: the accounts 1, 2, 4, 5 and 6, as in PostgreSQL 15.
Got: 1, 2, 4, 5 and then an earlier account again, without an error.
Cause: under a join, BuildContinuableInput() (src/sql/planner/lock_recheck.cc:69) identifies the rows that were already returned by all
  of their columns, and plans the input twice although DependsOnRowOrder() is true. A chunk also ends after 50 ms, so the second run
  combines the partial aggregates of the groups in another order. The array differs, and the row counts as new.
Repeats: 3 of 3 runs; control, with ORDER BY in the aggregate, 0 of 1.
  5a984fe has the bug. 45c4b11 repeats no row, but returns the updated account 3.
"""

import time

import support

ATTEMPT_COUNT = 12
MAX_DURATION_S = 25
EXPECTED_IDS = [1, 2, 4, 5, 6]


def check_server(url, is_control):
    connection = support.connect(url)
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    connection.execute("CREATE TABLE payments (id int PRIMARY KEY, account_id int, memo text)")
    connection.execute("INSERT INTO accounts SELECT generate_series(1, 10), 0")
    connection.execute("INSERT INTO payments SELECT id, id % 10 + 1, md5(id::text) FROM generate_series(1, 90000) id")
    deadline = time.monotonic() + MAX_DURATION_S
    for _ in range(ATTEMPT_COUNT):
        with connection.transaction(force_rollback=True):
            # The condition on memo is slow, so that the scan's chunks end by time and not by size.
            connection.execute(f"""
                DECLARE pending CURSOR FOR SELECT accounts.id, payment_ids FROM accounts
                JOIN (SELECT account_id, array_agg(id {'ORDER BY id' if is_control else ''}) AS payment_ids FROM payments
                      WHERE md5(repeat(memo, 300)) LIKE '0%' GROUP BY account_id) sample ON account_id = accounts.id
                ORDER BY accounts.id LIMIT 5 FOR UPDATE OF accounts""")
            rows = connection.execute("FETCH 1 pending").fetchall()
            connection.execute("UPDATE accounts SET balance = 1 WHERE id = 3")
            rows += connection.execute("FETCH ALL pending").fetchall()
        if (ids := [row[0] for row in rows]) != EXPECTED_IDS:
            return [f"expected the accounts {EXPECTED_IDS}, got {ids}"]
        if time.monotonic() > deadline:
            break
    return []


def reproduce(is_control):
    with support.start_cluster(group_count=3, coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
