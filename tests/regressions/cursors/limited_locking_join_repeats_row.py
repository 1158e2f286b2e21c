"""A cursor over a one-to-many join with LIMIT and FOR UPDATE OF returns a row twice, after its transaction has updated a fetched row.

Severity: wrong (regression of e7e18723)
Trigger: plain use. The query has no ORDER BY, or one that leaves ties between the joined rows of a locked row.
Promise: Q1, Q4
Expected: each payment at most once, as in PostgreSQL 15 and at 7fa759d.
Got: some payments twice, without an error.
Cause: ContinueAfterLimitOperator (src/sql/executor/buffer_operators.cc) runs the join again, and skips the first N rows for each key of
  the locked tables (BuildContinuableInput() in src/sql/planner/lock_recheck.cc). These keys do not identify a joined row, and the second
  run yields the payments of an account in another order.
Repeats: 3 of 3 runs; control, which locks both tables, 0 of 1; 7fa759d 0 of 1.
"""

import support


def check_server(url, is_control):
    connection = support.connect(url)
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE payments (id int PRIMARY KEY, account_id int)")
    connection.execute("INSERT INTO accounts SELECT generate_series(1, 6), 0")
    connection.execute("INSERT INTO payments SELECT id, id / 3 + 1 FROM generate_series(0, 17) id")
    violations = []
    for limit in (5, 10, 14):
        with connection.transaction(force_rollback=True):
            connection.execute("DECLARE pending CURSOR FOR SELECT accounts.id, payments.id FROM accounts JOIN payments ON account_id = accounts.id"
                               f" LIMIT {limit} FOR UPDATE {'' if is_control else 'OF accounts'}")
            rows = connection.execute("FETCH 1 pending").fetchall()
            connection.execute(f"UPDATE accounts SET balance = 1 WHERE id = {rows[0][0]}")
            rows += connection.execute("FETCH ALL pending").fetchall()
        if duplicate_rows := sorted({row for row in rows if rows.count(row) > 1}):
            violations.append(f"LIMIT {limit} returned {duplicate_rows} twice")
    return violations


def reproduce(is_control):
    with support.start_cluster(group_count=3, coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
