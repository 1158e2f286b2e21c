"""In a join, a condition on a view's computed column is evaluated for the rows that the view's WHERE or HAVING excludes.

Severity: wrong
Trigger: plain use
Promise: Q1, Q4
Expected: the rows of PostgreSQL 15, which tests the view's own condition first.
Got: 22012 or 22P02. Release 45c4b11 returns the rows.
Cause: src/sql/planner/late_evaluation.cc:141 inlines the computed column into the outer condition, and the view's projection
  disappears. JoinOrderer::Flatten() (join_ordering.cc:137) then appends the view's conjuncts after the outer ones.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, name text);
CREATE TABLE payments (id int PRIMARY KEY, account_id int, amount numeric, fee numeric, reference text);
CREATE VIEW fee_rates AS SELECT account_id, fee / amount AS fee_rate FROM payments WHERE amount <> 0;
CREATE VIEW total_fee_rates AS
  SELECT account_id, sum(fee) / sum(amount) AS fee_rate FROM payments GROUP BY account_id HAVING sum(amount) <> 0;
CREATE VIEW invoices AS SELECT account_id, reference::int AS invoice_number FROM payments WHERE reference ~ '^[0-9]+$';
INSERT INTO accounts VALUES (1, 'first'), (2, 'second');
INSERT INTO payments VALUES (1, 1, 100, 3, '4711');
"""
EXCLUDED_ROW = "INSERT INTO payments VALUES (2, 2, 0, 0, 'card check')"
CASES = [[
    ("SELECT name FROM accounts JOIN fee_rates ON account_id = id WHERE fee_rate > 0.02", ["first"]),
    ("SELECT name FROM accounts JOIN total_fee_rates ON account_id = id WHERE fee_rate > 0.02", ["first"]),
    ("SELECT name FROM accounts JOIN invoices ON account_id = id WHERE invoice_number = 4711", ["first"]),
]]


def reproduce(is_control):
    return sql_support.check_cases(SETUP if is_control else SETUP + EXCLUDED_ROW, CASES)


support.run_reproduction(reproduce)
