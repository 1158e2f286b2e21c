"""A DELETE that ON DELETE RESTRICT must refuse succeeds and deletes the protected rows, if a cascade also reaches them.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: D11, Q1
Expected: 23503, and the entry remains: it references the customer with ON DELETE RESTRICT.
Got: DELETE 1. The cascade through accounts has deleted the entry.
Cause: src/sql/planner/foreign_keys.cc:208 sorts all cascades, of any depth, before all removal checks, and
  src/sql/executor/execution.cc:141 runs them in that order, so the check finds no reference. PostgreSQL checks the keys that
  reference a deleted row before the next level of a cascade. NO ACTION has the same defect.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE accounts (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE CASCADE);
CREATE TABLE entries (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE RESTRICT,
                      account_id int REFERENCES accounts ON DELETE CASCADE);
CREATE TABLE invoices (id int PRIMARY KEY, customer_id int REFERENCES customers,
                       account_id int REFERENCES accounts ON DELETE CASCADE);
INSERT INTO customers VALUES (1), (2);
INSERT INTO accounts VALUES (10, 1), (20, 2);
"""
CASES = [
    [
        ("INSERT INTO entries VALUES (100, 1, 10)", "INSERT 0 1"),
        ("DELETE FROM customers WHERE id = 1", "ERROR 23503"),
        ("SELECT id FROM entries", ["100"]),
    ],
    [
        ("INSERT INTO invoices VALUES (200, 2, 20)", "INSERT 0 1"),
        ("DELETE FROM customers WHERE id = 2", "ERROR 23503"),
        ("SELECT id FROM invoices", ["200"]),
    ],
]
CONTROL_CASES = [
    [
        ("INSERT INTO entries VALUES (100, 1, NULL)", "INSERT 0 1"),
        ("DELETE FROM customers WHERE id = 1", "ERROR 23503"),
        ("SELECT id FROM entries", ["100"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
