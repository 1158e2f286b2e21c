"""A conditionally read WITH query runs first, although a foreign key links its table to the one that the statement writes.

Severity: needless failure, in an order that PostgreSQL documents as unpredictable
Trigger: plain use
Promise: Q1
Expected: one of the outcomes that the manual of PostgreSQL 15 allows (7.8.4): "the order in which
    the specified updates actually happen is unpredictable". The check of the new reference precedes
    or follows ON DELETE SET NULL.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE cards (account_id int REFERENCES accounts ON DELETE SET NULL);
INSERT INTO accounts VALUES (1), (2);
"""
STATEMENT = "WITH added AS (INSERT INTO cards VALUES (1) RETURNING 1) DELETE FROM accounts WHERE id = 1 {}"


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[(STATEMENT.format("" if is_control else "OR NOT EXISTS (TABLE added)"), "DELETE 1", "ERROR 23503"), ("TABLE cards", ["NULL"], [])]])


support.run_reproduction(reproduce)
