"""A report that filters a table and joins it to a view with DISTINCT ON or string_agg computes that view again for each row, which takes quadratic time.

Severity: hang
Trigger: plain use
Promise: Q4; query-execution.md, Joins: a join on an indexed key "becomes a hash or merge join if that is cheaper"
Expected: Each report over 60,000 accounts in 5 regions takes well under a second, as in PostgreSQL 15, and as it does without the index on region.
Got: Each reaches a statement_timeout of 6 s. Its plan is a Lookup Join that reads the 12,000 accounts of a region for each of 30,000 accounts.
Cause: src/sql/planner/join_nodes.cc:81, JoinBuilder::Build(), uses no AdaptiveJoin if DependsOnRowOrder() holds for the right side, and line 85
    then chooses look-ups for any left side with a condition (HasGuessedSelectivity). An equality on an index counts as a cheap look-up however
    few values the index has, and the result for a key is not kept for later left rows with that key.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

from support import connect, fetch_value, run_reproduction, start_cluster

ACCOUNT_COUNT = 60_000
STATEMENT_TIMEOUT_MS = 6000
# Each has one row for each region.
VIEW_QUERIES = {
    "largest_accounts": "SELECT DISTINCT ON (region) region, id FROM accounts ORDER BY region, balance DESC, id",
    "region_currencies": "SELECT region, string_agg(DISTINCT currency, ',') AS currencies FROM accounts GROUP BY region",
}


def reproduce(is_control):
    violations = []
    with start_cluster(coordinator_count=1, event_loop_count=1) as cluster, connect(cluster.urls[0]) as connection:
        connection.execute(f"""
            CREATE TABLE accounts (id bigint PRIMARY KEY, region int, is_active boolean, currency text, balance bigint);
            INSERT INTO accounts SELECT n, n % 5, n % 2 = 0, 'C' || n % 3, n * 7919 % 1000 FROM generate_series(1, {ACCOUNT_COUNT}) n""")
        if not is_control:
            connection.execute("CREATE INDEX ON accounts (region)")
        connection.execute("ANALYZE")
        for view_name, view_query in VIEW_QUERIES.items():
            connection.execute(f"CREATE VIEW {view_name} AS {view_query}")
        connection.execute(f"SET statement_timeout = {STATEMENT_TIMEOUT_MS}")
        for view_name in VIEW_QUERIES:
            query = f"SELECT count(v.region) FROM accounts a LEFT JOIN {view_name} v ON v.region = a.region WHERE a.is_active"
            try:
                row_count = fetch_value(connection, query)
            except psycopg.errors.QueryCanceled:
                violations.append(f"{view_name}: no result within statement_timeout={STATEMENT_TIMEOUT_MS} ms")
                continue
            if row_count != ACCOUNT_COUNT // 2:
                violations.append(f"{view_name}: expected row_count={ACCOUNT_COUNT // 2}, got {row_count}")
    return violations


run_reproduction(reproduce)
