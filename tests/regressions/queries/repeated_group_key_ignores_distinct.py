"""If two GROUP BY keys are the same column, as through a view, aggregates ignore DISTINCT, ORDER BY and WITHIN GROUP.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q3, Q5
Expected: PostgreSQL's count(DISTINCT) of 3, sum(DISTINCT) of 60, median of 20, and the latest amount first in array_agg().
Got: 5, 100, the median of unsorted rows, and the array in scan order. There is no error, and the size of the table does not matter.
Cause: src/sql/planner/aggregate_nodes.cc:15. BuildNode(Aggregate) sorts by the keys (a, a, b), but IsGroupedBy() stops at the second a,
    which it has already erased from missing_keys, and returns false. So is_input_sorted is false (line 236), and aggregate_operator.cc:340
    creates a HashAggregateOperator, which reads neither Call::order nor Call::is_distinct. Nothing rejects such a plan.
    The binder removes only keys that are written alike, not those that normalization or a cast without conversion makes equal.
Repeats: 3 of 3 runs; control 0 of 2. Also on 67159d07.
"""

from support import connect, run_reproduction, start_cluster

AGGREGATES = ("count(DISTINCT amount), sum(DISTINCT amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount), "
              "array_agg(amount ORDER BY id DESC)")
EXPECTED_ROWS = [(3, 60, 20, [10, 30, 10, 20, 30])]
# Each case has the source, the keys, and the keys of the control.
CASES = [
    ("statement_lines", "account_id, customer_id, kind", "account_id, kind"),
    ("statement_lines", "currency, settlement_currency, kind", "currency, kind"),
    ("entries", "currency, currency::text, account_id", "currency, account_id"),
]


def reproduce(is_control):
    violations = []
    with start_cluster(coordinator_count=1, event_loop_count=1) as cluster, connect(cluster.urls[0]) as connection:
        connection.execute("""
            CREATE TABLE entries (account_id bigint, id bigint, currency varchar(3), kind text, amount int, PRIMARY KEY (account_id, id));
            INSERT INTO entries SELECT 1, id, 'EUR', 'payment', amount FROM unnest('{30, 20, 10, 30, 10}'::int[]) WITH ORDINALITY e (amount, id);
            CREATE VIEW statement_lines AS SELECT *, account_id AS customer_id, currency AS settlement_currency FROM entries""")
        for source, keys, control_keys in CASES:
            clauses = f"FROM {source} GROUP BY {control_keys if is_control else keys}"
            rows = connection.execute(f"SELECT {AGGREGATES} {clauses}").fetchall()
            if rows != EXPECTED_ROWS:
                violations.append(f"{clauses}: expected {EXPECTED_ROWS}, got {rows}")
    return violations


run_reproduction(reproduce)
