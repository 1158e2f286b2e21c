"""A parallel report that joins a replicated table of 40,000 rows splits its groups, has wrong running balances, or loses most rows of a further join.

Severity: wrong
Trigger: plain use
Promise: Q1, Q13, Q21
Expected: With default settings, each report has the result that it has with min_parallel_table_rows = 0.
Got: GROUP BY account_id gives 400,000 rows for 20,000 accounts, HAVING reports balanced accounts as unbalanced, a running sum restarts
    at each row, and a total over a further join with the accounts has 105 of 400,000 entries. There is no error.
Cause: src/sql/planner/scan_splitting.cc:89, ChooseScanningJoin(), replaces a data node's AdaptiveJoin by its hash join. The AdaptiveJoin
    keeps the order of its left rows, because may_spill is false (join_nodes.cc:302), so the nodes above it rely on the primary key's order:
    Sorted Aggregate, Window and Merge Join. A hash join whose right side exceeds the task's budget, a quarter of work_mem, sorts its left
    rows by the join key (join_operator.cc:237). That takes 16 MB of right rows by default, and 1 MB with PostgreSQL's work_mem of 4 MB.
Repeats: 3 of 3 runs; control 0 of 2.
"""

from support import connect, run_reproduction, start_cluster

ACCOUNT_COUNT = 20_000
ENTRY_COUNT = 400_000
MERCHANT_COUNT = 40_000
JOIN = "entries e LEFT JOIN merchants m ON m.id = e.merchant_id"
AMOUNT = "e.amount * (m.profile ->> 'rate')::int"
# Each account has 20 entries, whose amounts alternate between 5 and -5. Each rate is 1.
CASES = [
    ("groups", f"SELECT account_id, sum({AMOUNT}) FROM {JOIN} GROUP BY 1", [(account, 0) for account in range(ACCOUNT_COUNT)]),
    ("unbalanced accounts", f"SELECT account_id FROM {JOIN} GROUP BY 1 HAVING sum({AMOUNT}) <> 0", []),
    ("overdrafts in the running balance",
     f"SELECT count(*) FROM (SELECT sum({AMOUNT}) OVER (PARTITION BY account_id ORDER BY e.id) AS balance FROM {JOIN}) s WHERE balance < 0",
     [(0,)]),
    ("first entries", f"SELECT count(*) FROM (SELECT DISTINCT ON (account_id) e.id, {AMOUNT} FROM {JOIN} ORDER BY account_id, e.id) s (id, amount) "
     "WHERE id % 20 = 0 AND amount = 5", [(ACCOUNT_COUNT,)]),
    ("turnover", f"SELECT count(a.id), sum(abs({AMOUNT}) * a.weight) FROM {JOIN} LEFT JOIN accounts a ON a.id = e.account_id",
     [(ENTRY_COUNT, 5 * ENTRY_COUNT)]),
]


def reproduce(is_control):
    violations = []
    with start_cluster(coordinator_count=1, event_loop_count=1) as cluster, connect(cluster.urls[0]) as connection:
        connection.execute(f"""
            CREATE TABLE accounts (id bigint PRIMARY KEY, weight int);
            CREATE TABLE entries (account_id bigint, id bigint, merchant_id int, amount bigint, PRIMARY KEY (account_id, id));
            CREATE TABLE merchants (id int PRIMARY KEY, profile jsonb) DISTRIBUTE BY REPLICATION;
            INSERT INTO accounts SELECT n, 1 FROM generate_series(0, {ACCOUNT_COUNT - 1}) n;
            INSERT INTO merchants SELECT n, jsonb_build_object('rate', 1, 'terms', repeat('x', 400)) FROM generate_series(0, {MERCHANT_COUNT - 1}) n;
            INSERT INTO entries SELECT n / 20, n, n * 7919 % {MERCHANT_COUNT}, 5 - n % 2 * 10 FROM generate_series(0, {ENTRY_COUNT - 1}::bigint) n""")
        connection.execute("ANALYZE")
        if is_control:
            connection.execute("SET min_parallel_table_rows = 0")
        for name, query, expected_rows in CASES:
            rows = sorted(connection.execute(query).fetchall())
            if rows != expected_rows:
                violations.append(f"{name}: expected {len(expected_rows)} rows {expected_rows[:2]}, got {len(rows)} rows {rows[:2]}")
    return violations


run_reproduction(reproduce)
