"""A subquery that no row needs locks rows, or fails its statement below AND and BETWEEN.

Severity: wrong
Trigger: plain use
Promise: Q1, Q4
Expected: PostgreSQL's results: no row is locked, and no query fails.
Got: another session's NOWAIT gets 55P03, and each of GUARDED_QUERIES gets 22012.
Cause: src/sql/planner/plan_builder.cc:233-282, as in queries/unneeded_subquery_has_side_effects and
queries/guarded_expressions_are_evaluated, which lack these forms. f3ce196 has a fix
(journal/lazy-subqueries.md).
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support

SUBQUERY = "(SELECT fees.amount / accounts.balance FROM fees WHERE fees.id = accounts.id)"
GUARDED_QUERIES = [f"SELECT balance <> 0 AND {SUBQUERY} > 0 FROM accounts",
                   f"SELECT balance BETWEEN 1 AND {SUBQUERY} FROM accounts"]


def reproduce(is_control):
    with (support.start_cluster(group_count=2, coordinator_count=1) as cluster,
          support.connect(cluster.urls[0]) as connection):
        connection.execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY, balance int);
            CREATE TABLE fees (id int PRIMARY KEY, amount int);
            INSERT INTO accounts VALUES (1, {int(is_control)}); INSERT INTO fees VALUES (1, 5)""")
        locking_clause = "" if is_control else "FOR UPDATE"
        connection.execute(f"""
            BEGIN;
            SELECT coalesce(balance, (SELECT amount FROM fees {locking_clause})) FROM accounts""")
        violations = []
        for query in ["SELECT id FROM fees FOR UPDATE NOWAIT", *GUARDED_QUERIES]:
            outcome = operator_support.fetch_outcome(cluster.urls[0], query)
            if isinstance(outcome, str):
                violations.append(f"{query}: {outcome}")
        return violations


support.run_reproduction(reproduce)
