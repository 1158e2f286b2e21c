"""FOR UPDATE on a view or subquery with LIMIT leaves the rows unlocked that the outer query filters out.

Severity: promise
Trigger: plain use
Promise: G24, Q1 (docs/sql.md lists the difference under Locking clauses)
Expected: as in PostgreSQL, the clause applies inside the subquery, so FOR UPDATE NOWAIT of its row 1 fails with 55P03.
Got: another session locks row 1.
Cause: src/sql/binder/bind_ordering.cc:239 adds LockRows above the outer query's filter, instead of inside the subquery.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts SELECT i, 10 * i FROM generate_series(1, 5) i;
CREATE VIEW first_accounts AS SELECT * FROM accounts ORDER BY id LIMIT 3;
"""
SOURCES = ["first_accounts", "(SELECT * FROM accounts ORDER BY id LIMIT 3) AS page"]
CONTROL_SOURCES = ["(SELECT * FROM accounts ORDER BY id LIMIT 3 FOR UPDATE) AS page"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        holder, contender = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        holder.execute(SETUP)
        for source in CONTROL_SOURCES if is_control else SOURCES:
            holder.execute("BEGIN")
            query = f"SELECT id FROM {source} WHERE balance > 20 FOR UPDATE"
            assert sql_support.execute_statement(holder, query) == ["3"]
            actual = sql_support.execute_statement(contender, "SELECT id FROM accounts WHERE id = 1 FOR UPDATE NOWAIT")
            if actual != "ERROR 55P03":
                violations.append(f"NOWAIT on row 1 after {query}: expected ERROR 55P03, got {actual}")
            holder.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
