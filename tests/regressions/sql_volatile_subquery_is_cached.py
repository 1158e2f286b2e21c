"""An UPDATE that draws a random code for each row in a correlated subquery stores the same code in all rows.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: Q1, Q4, Q13
Expected: 20 different codes in 20 rows.
Got: 1 code.
Cause: PlanBuilder::IsLoopInvariant(PlanNode) at src/sql/planner/plan_builder.cc:135 ignores volatile functions, so line 97
  caches the part of the subquery that reads no outer column. The overload for expressions (line 145) has the check.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, code text);
INSERT INTO accounts SELECT generate_series(1, 20);
"""
CASES = [
    [
        ("UPDATE accounts SET code = (SELECT string_agg(chr(65 + (random() * 25)::int), '') || '-' || accounts.id FROM "
         "generate_series(1, 12))",
         "UPDATE 20"),
        ("SELECT count(DISTINCT left(code, 12)) FROM accounts", ["20"]),
    ],
    [
        ("SELECT count(DISTINCT (SELECT other.id + 0 * accounts.id FROM accounts other ORDER BY random() LIMIT 1)) > 1 FROM "
         "accounts",
         ["t"]),
    ],
]
CONTROL_CASES = [
    [
        ("UPDATE accounts SET code = (SELECT string_agg(chr(65 + (random() * 25)::int), '') || '-' || accounts.id FROM "
         "generate_series(1, 12) WHERE accounts.id > 0)",
         "UPDATE 20"),
        ("SELECT count(DISTINCT left(code, 12)) FROM accounts", ["20"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
