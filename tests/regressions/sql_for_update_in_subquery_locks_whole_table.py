"""FOR UPDATE inside a subquery locks the whole table, although the outer query selects one row by key or by LIMIT.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: G24, Q1
Expected: only row 1 is locked, as in PostgreSQL, whose manual describes this for the condition of an outer query.
Got: every row is locked, so another session's lock of row 50 times out with 55P03.
Cause: src/sql/planner/predicate_pushdown.cc:117 pushes no condition below LockRows. For a WITH query, the outer LIMIT does not
  reach modification_nodes.cc:391, so the shards lock all rows at once.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO accounts SELECT generate_series(1, 100);
"""
STATEMENTS = ["SELECT * FROM (SELECT * FROM accounts FOR UPDATE) AS locked WHERE id = 1",
              "WITH locked AS (SELECT * FROM accounts ORDER BY id FOR UPDATE SKIP LOCKED) SELECT * FROM locked LIMIT 1"]
CONTROL_STATEMENTS = ["SELECT * FROM (SELECT * FROM accounts WHERE id = 1 FOR UPDATE) AS locked"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        holder, contender = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        holder.execute(SETUP)
        contender.execute("SET lock_timeout = '1s'")
        for statement in CONTROL_STATEMENTS if is_control else STATEMENTS:
            holder.execute("BEGIN")
            sql_support.execute_statement(holder, statement)
            actual = sql_support.execute_statement(contender, "SELECT id FROM accounts WHERE id = 50 FOR UPDATE")
            if actual != ["50"]:
                violations.append(f"locking row 50 after {statement}: expected ['50'], got {actual}")
            holder.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
