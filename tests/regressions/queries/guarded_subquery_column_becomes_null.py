"""A joined column with an uncorrelated subquery is returned and stored as NULL if a CASE or COALESCE in a condition skips it.

Severity: loss
Trigger: plain use
Promise: Q1, Q4, Q6, Q13
Expected: default_limit is 100 in every row, and the UPDATE stores a balance of 110, as in PostgreSQL 15.
Got: NULL in each row for which coalesce(credit_limit, default_limit) does not need its second operand. The UPDATE commits a
  NULL balance.
Cause: src/sql/planner/plan_builder.cc:38 counts the uses of each subquery once, before the plan is built. AddLookups()
  (join_nodes.cc:147) then pushes the join condition below the right side's projection, and Substitute() copies the subquery
  into it. Its count is still 1, so subquery_guards.cc:146 runs it under the guard of the COALESCE, which leaves its column
  NULL in the other rows. The projection reuses that column (subquery_guards.cc:105).
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, credit_limit int, balance int);
CREATE TABLE settings (name text PRIMARY KEY, amount int);
CREATE TABLE payments (id int PRIMARY KEY, account_id int, amount int);
CREATE INDEX ON payments (account_id);
CREATE VIEW defaults AS SELECT (SELECT amount FROM settings WHERE name = 'default_limit') AS default_limit;
CREATE VIEW shares AS
  SELECT account_id, 100 * sum(amount) / (SELECT sum(amount) FROM payments) AS percentage FROM payments GROUP BY account_id;
INSERT INTO accounts VALUES (1, 50, 10), (2, NULL, 10), (3, 70, 10);
INSERT INTO settings VALUES ('default_limit', 100);
INSERT INTO payments VALUES (1, 1, 20), (2, 2, 30), (3, 3, 50);
"""


def reproduce(is_control):
    # least() selects the same rows, but evaluates both operands.
    function = "least" if is_control else "coalesce"
    condition = f"id = 1 AND balance < {function}(credit_limit, default_limit)"
    return sql_support.check_cases(SETUP, [[
        (f"SELECT id, default_limit FROM accounts, defaults WHERE {condition}", ["1|100"]),
        ("SELECT id, percentage FROM accounts LEFT JOIN shares "
         f"ON account_id = id AND balance < {function}(credit_limit, percentage) ORDER BY id", ["1|20", "2|30", "3|50"]),
        (f"UPDATE accounts SET balance = balance + default_limit FROM defaults WHERE {condition}", "UPDATE 1"),
        ("SELECT balance FROM accounts WHERE id = 1", ["110"]),
    ]])


support.run_reproduction(reproduce)
