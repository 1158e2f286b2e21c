"""current_setting() in an UPDATE or a WHERE ignores a set_config() of the same statement, so the previous value is stored.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: Q1, Q9
Expected: changed_by is 'bob'. A call in an unreached operand of COALESCE raises no error.
Got: changed_by is 'alice'; 42704.
Cause: ExtractSessionValues (src/sql/planner/normalization.cc:230) moves session functions into subqueries that run before the
  statement, even if the statement calls set_config(). Of the conditional expressions, line 235 excepts only CASE.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, changed_by text);
INSERT INTO accounts VALUES (1, 'nobody');
SET app.operator = 'alice';
"""
CASES = [
    [
        ("WITH context AS (SELECT set_config('app.operator', 'bob', false)) UPDATE accounts SET changed_by = "
         "current_setting('app.operator') FROM context",
         "UPDATE 1"),
        ("SELECT changed_by FROM accounts", ["bob"]),
    ],
    [
        ("UPDATE accounts SET changed_by = coalesce(changed_by, current_setting('app.missing'))", "UPDATE 1"),
    ],
]
CONTROL_CASES = [
    [
        ("SELECT set_config('app.operator', 'bob', false)", ["bob"]),
        ("UPDATE accounts SET changed_by = current_setting('app.operator')", "UPDATE 1"),
        ("SELECT changed_by FROM accounts", ["bob"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
