"""A query's row of only NULLs skips the NOT NULL domains of a row variable or a result, if its columns have the names of the fields.

Severity: wrong
Trigger: rare use
Promise: F1
Expected: 23502, as in PostgreSQL 15, unless the columns already have those domains.
Got: a row of NULLs.
Cause: ConvertRow() (src/sql/routine/variables.cc) treated each such row as a missing row of the target's own type.
"""

import sql_support
import support

SCHEMA = """
CREATE TABLE payments (id int PRIMARY KEY, amount amount);
CREATE TABLE imports (id int, amount numeric);
CREATE VIEW all_payments AS TABLE payments;
INSERT INTO imports VALUES (NULL, NULL);
CREATE FUNCTION find_payment() RETURNS payments LANGUAGE sql AS 'SELECT * FROM payments';
CREATE FUNCTION find_import() RETURNS payments LANGUAGE sql AS 'SELECT * FROM imports';
"""
CHECKED_STATEMENTS = [
    "SELECT NULL::int AS id, NULL::numeric AS amount INTO payment", "SELECT * INTO payment FROM imports", "EXECUTE 'TABLE imports' INTO payment",
    "FOR payment IN SELECT * FROM imports LOOP END LOOP", "PERFORM find_import()"]
UNCHECKED_STATEMENTS = [
    "SELECT * INTO payment FROM imports WHERE false", "SELECT * INTO payment FROM find_payment()",
    "SELECT p.* INTO payment FROM imports LEFT JOIN all_payments p USING (id)",
    "SELECT * INTO other FROM payments; SELECT other.* INTO payment",
    "SELECT * INTO other FROM payments; SELECT other.id AS id, other.amount AS amount INTO payment"]


def reproduce(is_control):
    cases = [[(f"DO $$DECLARE payment payments; other payments; BEGIN {statement}; END$$", expected)]
             for statements, expected in [(CHECKED_STATEMENTS, "DO" if is_control else "ERROR 23502"), (UNCHECKED_STATEMENTS, "DO")]
             for statement in statements]
    return sql_support.check_cases(f"CREATE DOMAIN amount AS numeric {'' if is_control else 'NOT NULL'};{SCHEMA}", cases)


support.run_reproduction(reproduce)
