"""A LIKE whose variable pattern ends with a backslash precedes an earlier conjunct on the same row.

Severity: needless failure, minor
Trigger: plain use
Promise: Q1
Expected: no rows, or 22025. The manual of PostgreSQL 15 (4.2.14): Boolean expressions in WHERE "can
    be reorganized in any manner allowed by the laws of Boolean algebra". CASE forces the order.
"""

import sql_support
import support

SETUP = """
CREATE TABLE notes (id int PRIMARY KEY, body text);
INSERT INTO notes VALUES (1, 'text');
"""
QUERY = r"PREPARE search (text) AS SELECT id FROM notes WHERE {} AND lower(body) LIKE $1; EXECUTE search ('t\')"
GUARDED_QUERY = r"""PREPARE guarded (text) AS SELECT id FROM notes
    WHERE CASE WHEN length(body) > 100 THEN lower(body) LIKE $1 END; EXECUTE guarded ('t\')"""


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[
        (QUERY.format("body > 'z'" if is_control else "length(body) > 100"), [], "ERROR 22025"),
        (GUARDED_QUERY, [])]])


support.run_reproduction(reproduce)
