"""An UPDATE whose actions run through a cycle of composite foreign keys succeeds where PostgreSQL gives 23503.

Severity: wrong
Trigger: plain use
Promise: D11, Q1
Expected: either outcome. The manual of PostgreSQL 15 (5.4.5) does not say when a reference is
    checked among the actions of a statement, only that those "do not excuse you from observing any
    constraints".
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, tenant int, card_id int, UNIQUE (tenant, id));
CREATE TABLE cards (id int PRIMARY KEY, tenant int, account_id int, UNIQUE (tenant, id));
CREATE TABLE payments (id int PRIMARY KEY, tenant int, account_id int, UNIQUE (tenant, id));
INSERT INTO accounts VALUES (1, 1, NULL), (2, 1, 5), (3, 1, 3), (4, 1, 4), (5, 1, NULL);
INSERT INTO cards VALUES (1, 1, 1), (2, 1, 2), (3, 1, NULL), (4, 1, 4), (5, 1, 5);
INSERT INTO payments VALUES (1, 1, 1), (2, 1, 1), (3, 1, 1), (4, 1, 4), (5, 1, NULL);
ALTER TABLE cards ADD FOREIGN KEY (tenant, account_id) REFERENCES accounts (tenant, id) ON UPDATE SET NULL;
ALTER TABLE payments ADD FOREIGN KEY (tenant, account_id) REFERENCES accounts (tenant, id) ON UPDATE CASCADE;
"""
CYCLE = "ALTER TABLE accounts ADD FOREIGN KEY (tenant, card_id) REFERENCES cards (tenant, id) ON UPDATE SET NULL"
ORPHANS = """SELECT id FROM payments WHERE (tenant, account_id) IS NOT NULL AND NOT EXISTS (
    SELECT FROM accounts WHERE (tenant, id) = (payments.tenant, account_id))"""


def reproduce(is_control):
    setup, *expected = (SETUP, "UPDATE 5") if is_control else (SETUP + CYCLE, "UPDATE 5", "ERROR 23503")
    return sql_support.check_cases(setup, [[("UPDATE accounts SET id = id + 10", *expected), (ORPHANS, [])]])


support.run_reproduction(reproduce)
