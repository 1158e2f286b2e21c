"""After CREATE INDEX, the branches of an OR are evaluated before the condition that is written before it and guards them.

Severity: wrong
Trigger: plain use
Promise: Q1, Q13
Expected: payment 1, as without the indexes, and as in PostgreSQL 15.
Got: 22012.
Cause: src/sql/planner/access_path.cc:259 puts the shared conjuncts after those of each branch.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE payments (id int PRIMARY KEY, payer_id int, payee_id int, amount numeric, fee numeric);
INSERT INTO payments VALUES (1, 7, 8, 100, 3), (2, 7, 9, 0, 0);
"""
INDEXES = "CREATE INDEX ON payments (payer_id); CREATE INDEX ON payments (payee_id)"
CASES = [[
    ("SELECT id FROM payments WHERE amount <> 0 "
     "AND (payer_id = 7 AND fee / amount > 0.02 OR payee_id = 7 AND fee / amount > 0.01)", ["1"]),
]]


def reproduce(is_control):
    return sql_support.check_cases(SETUP if is_control else SETUP + INDEXES, CASES)


support.run_reproduction(reproduce)
