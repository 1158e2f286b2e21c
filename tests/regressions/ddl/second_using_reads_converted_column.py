"""In one ALTER TABLE, the second TYPE ... USING reads the new values of the first, and silently
stores fees that are 100 times too small.

Severity: loss
Trigger: plain use
Promise: Q1, D13. docs/sql.md says that actions run in the order written, but not what USING
    reads.
Expected: Each USING reads the old row, as in PostgreSQL: a fee of 3% on 10000 cents is 3.00. A
    refusal with 0A000 also passes.
Got: 0.03.
Cause: src/sql/ddl/table_alteration.cc:57 and 240 rewrite the table once per action.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SETUP = """
CREATE TABLE payments (id int PRIMARY KEY, amount bigint, fee int);
INSERT INTO payments VALUES (1, 10000, 3);
"""
ACTIONS = [
    "ALTER amount TYPE numeric(14, 2) USING amount / 100.0",
    "ALTER fee TYPE numeric(14, 2) USING fee * amount / 10000.0",
]


def reproduce(is_control):
    actions = reversed(ACTIONS) if is_control else ACTIONS
    return sql_support.check_cases(SETUP, [[
        ("ALTER TABLE payments " + ", ".join(actions), "ALTER TABLE"),
        ("SELECT amount, fee FROM payments", ["100.00|3.00"]),
    ]])


support.run_reproduction(reproduce)
