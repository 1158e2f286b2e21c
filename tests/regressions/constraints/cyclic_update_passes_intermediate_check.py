"""An UPDATE whose actions run through a cycle of composite foreign keys succeeds where PostgreSQL gives 23503.

Severity: wrong
Trigger: plain use
Promise: D11, Q1
Expected: 23503, as in PostgreSQL 15 for each of 41 insertion orders.
Got: the statement succeeds. Its final rows satisfy all keys.
Cause: AddOutgoingKey() in src/sql/planner/foreign_keys.cc checks a reference that its own key's cascade has changed only
    at the end of the statement. Seeds 73 and 103 of tests/sql/foreign_key_generator.py show it.
Repeats: every run.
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


def reproduce(is_control):
    setup, expected = (SETUP, "UPDATE 5") if is_control else (SETUP + CYCLE, "ERROR 23503")
    return sql_support.check_cases(setup, [[("UPDATE accounts SET id = id + 10", expected)]])


support.run_reproduction(reproduce)
