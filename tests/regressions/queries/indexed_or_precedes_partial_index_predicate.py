"""An OR over a partial expression index computes the expression for rows that the index's predicate excludes.

Severity: needless failure
Trigger: plain use
Promise: Q1, Q13
Expected: the row, as in PostgreSQL 15 and in 7fa759d.
Got: 22P02, if the predicate is written after the OR.
Cause: since efa74124, SplitIndexedDisjunction() (src/sql/planner/access_path.cc) tests NOT (earlier branch) before the
  conjuncts that follow the OR. PostgreSQL tests the cheaper conjunct first.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE payments (id int PRIMARY KEY, kind text, reference text);
CREATE INDEX ON payments ((reference::int)) WHERE kind = 'invoice';
INSERT INTO payments VALUES (1, 'invoice', '2'), (2, 'gift', 'birthday');
"""


def reproduce(is_control):
    conjuncts = ["(reference::int = 2 OR id = 2)", "kind = 'invoice'"]
    condition = " AND ".join(reversed(conjuncts) if is_control else conjuncts)
    return sql_support.check_cases(SETUP, [[(f"SELECT id FROM payments WHERE {condition}", ["1"])]])


support.run_reproduction(reproduce)
