"""A WITH query that nothing reads needs the privilege SELECT on its tables and columns.

Severity: needless failure
Trigger: rare use
Promise: Q1
Expected: the statements return 1, because PostgreSQL 15 checks only the relations of the plan.
Got: 42501.
Cause: ScanRelation() and RecordUse() in src/sql/binder check privileges before it is known whether the WITH query is read.
Control: the role may read both tables.
Open: yes
"""

import sql_support
import support


def reproduce(is_control):
    privilege = "SELECT ON cards, secrets" if is_control else "SELECT (id) ON cards"
    setup = f"""CREATE TABLE cards (id int PRIMARY KEY, pin int); CREATE TABLE secrets (id int PRIMARY KEY);
                CREATE ROLE support; GRANT {privilege} TO support; SET ROLE support"""
    return sql_support.check_cases(setup, [[("WITH unused AS (SELECT pin FROM cards) SELECT 1", ["1"])],
                                           [("WITH unused AS (SELECT id FROM secrets) SELECT 1", ["1"])]])


support.run_reproduction(reproduce)
