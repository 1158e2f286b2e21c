"""EXISTS and NOT EXISTS over a view with GROUP BY aggregate that view again for each outer row, so a reconciliation takes quadratic time.

Severity: hang
Trigger: plain use
Promise: Q4; query-execution.md, Joins: EXISTS and NOT EXISTS as conditions of WHERE are "semi and anti joins"
Expected: A check of 60,000 payments against the totals of 10 days takes well under a second, as in PostgreSQL 15, and as the equivalent LEFT JOIN and IN do.
Got: Both forms reach a statement_timeout of 8 s. The plan is a Lookup Semi or Anti Join that aggregates the 6,000 entries of a day for each payment.
Cause: The subquery's correlated condition is pushed below the view's aggregate before src/sql/planner/join_ordering.cc:79, ConvertToJoin(), runs.
    PullUpCorrelation() (line 44) looks only through filters and inner joins, so the right side stays lateral, and JoinBuilder::Build() runs it for
    each left row. The result for a key is not kept for later left rows with that key.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

from support import connect, fetch_value, run_reproduction, start_cluster

ROW_COUNT = 60_000
STATEMENT_TIMEOUT_MS = 8000
SUBQUERY = "SELECT 1 FROM daily_totals t WHERE t.day = p.day AND t.total = 0"
# The query, its equivalent for the control, and the expected count. One day of 10 is unbalanced.
CASES = [
    (f"SELECT count(*) FROM payments p WHERE NOT EXISTS ({SUBQUERY})",
     "SELECT count(*) FROM payments p LEFT JOIN daily_totals t ON t.day = p.day AND t.total = 0 WHERE t.day IS NULL", ROW_COUNT // 10),
    (f"SELECT count(*) FROM payments p WHERE EXISTS ({SUBQUERY})",
     "SELECT count(*) FROM payments p WHERE day IN (SELECT day FROM daily_totals WHERE total = 0)", ROW_COUNT - ROW_COUNT // 10),
    # The groups of the view are on the shards: the first join runs beside them, and the second sends batches.
    ("SELECT count(*) FROM postings p WHERE EXISTS (SELECT FROM balances b WHERE b.account = p.account AND b.total > 0)",
     "SELECT count(*) FROM postings", ROW_COUNT),
    ("SELECT count(*) FROM payments p WHERE EXISTS (SELECT FROM balances b WHERE b.account = p.day - date '2027-01-01' AND b.total > 0)",
     "SELECT count(*) FROM payments", ROW_COUNT),
]


def reproduce(is_control):
    violations = []
    with start_cluster(coordinator_count=1, event_loop_count=1) as cluster, connect(cluster.urls[0]) as connection:
        connection.execute(f"""
            CREATE TABLE payments (id bigint PRIMARY KEY, day date);
            CREATE TABLE entries (id bigint PRIMARY KEY, day date, amount numeric(18, 2));
            CREATE VIEW daily_totals AS SELECT day, sum(amount) AS total FROM entries GROUP BY day;
            CREATE TABLE postings (account int, id bigint, amount numeric(18, 2), PRIMARY KEY (account, id));
            CREATE VIEW balances AS SELECT account, sum(amount) AS total FROM postings GROUP BY account;
            INSERT INTO postings SELECT n % 10, n, 1 FROM generate_series(1, {ROW_COUNT}) n;
            INSERT INTO payments SELECT n, date '2027-01-01' + n % 10 FROM generate_series(1, {ROW_COUNT}) n;
            INSERT INTO entries SELECT n, date '2027-01-01' + n % 10, (n = 1)::int FROM generate_series(1, {ROW_COUNT}) n""")
        connection.execute("ANALYZE")
        connection.execute(f"SET statement_timeout = {STATEMENT_TIMEOUT_MS}")
        for query, control_query, expected_count in CASES:
            try:
                row_count = fetch_value(connection, control_query if is_control else query)
            except psycopg.errors.QueryCanceled:
                violations.append(f"no result within statement_timeout={STATEMENT_TIMEOUT_MS} ms: {query}")
                continue
            if row_count != expected_count:
                violations.append(f"expected row_count={expected_count}, got {row_count}: {query}")
    return violations


run_reproduction(reproduce)
