"""A subquery with a side effect runs in an untaken CASE branch of an index key, a LIMIT or a FULL JOIN condition.

Severity: wrong
Trigger: plain use
Promise: Q1 (docs/sql.md lists the index key under Errors)
Expected: as in PostgreSQL, the branch does not run, so it draws no sequence value and takes no advisory lock.
Got: nextval() is called, and the session holds the advisory lock.
Cause: in these three positions, src/sql/planner/plan_builder.cc still makes an uncorrelated subquery an initial step, which runs
  before the statement. The control has the same expression in the select list, where it is evaluated on first use.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SETUP = "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1); CREATE SEQUENCE numbers"
TEMPLATES = [
    "SELECT id FROM accounts WHERE id = {}",
    "SELECT id FROM accounts LIMIT {}",
    "SELECT count(*) FROM accounts AS source FULL JOIN accounts AS target ON source.id = target.id AND source.id >= {}",
]
CONTROL_TEMPLATES = ["SELECT {} FROM accounts"]
EXPRESSION = "CASE WHEN (SELECT count(*) FROM accounts) > 0 THEN 1 ELSE (SELECT {}) END"


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[
        (template.format(EXPRESSION.format("nextval('numbers')")), ["1"]),
        (f"SELECT is_called FROM numbers /* after {template} */", ["f"]),
        ("ALTER SEQUENCE numbers RESTART", "ALTER SEQUENCE"),
        (template.format(EXPRESSION.format("pg_try_advisory_lock(1)::int")), ["1"]),
        (f"SELECT pg_advisory_unlock(1) /* after {template} */", ["f"]),
    ] for template in (CONTROL_TEMPLATES if is_control else TEMPLATES)])


support.run_reproduction(reproduce)
