"""A function returns a row whose fields violate their domains, if it returns a table's row type, a TABLE or output parameters.

Severity: wrong
Trigger: plain use
Promise: F1; docs/functions.md lists domains as supported
Expected: 23514, as in PostgreSQL 15. A stored value that violates only a NOT VALID check is returned, and so is an unassigned field.
Got: the invalid value.
Cause: a call passes its result type as a row of NULLs, which has no domains.
"""

import sql_support
import support

SCHEMA = """
CREATE TABLE payments (id int PRIMARY KEY, amount amount);
INSERT INTO payments VALUES (1, 5);
CREATE FUNCTION make_row() RETURNS payments LANGUAGE sql AS 'SELECT 1, -5';
CREATE FUNCTION make_outputs(OUT id int, OUT amount amount) LANGUAGE sql AS 'SELECT 1, -5';
CREATE FUNCTION list_refunds() RETURNS TABLE (id int, amount amount) LANGUAGE sql AS 'SELECT id, -amount FROM payments';
CREATE FUNCTION list_payments() RETURNS SETOF payments LANGUAGE sql AS 'TABLE payments';
CREATE FUNCTION make_draft() RETURNS payments LANGUAGE plpgsql AS 'DECLARE payment payments; BEGIN payment.id = 1; RETURN payment; END';
"""
VALID_CASES = [[("ALTER DOMAIN amount ADD CHECK (VALUE > 10) NOT VALID; SELECT * FROM list_payments()", ["1|5"]),
                ("SELECT * FROM make_draft()", ["1|NULL"])]]


def reproduce(is_control):
    cases = [[(f"SELECT * FROM {name}()", ["1|-5"] if is_control else "ERROR 23514")] for name in ["make_row", "make_outputs", "list_refunds"]]
    return sql_support.check_cases(f"CREATE DOMAIN amount AS numeric NOT NULL {'' if is_control else 'CHECK (VALUE > 0)'};{SCHEMA}", cases + VALID_CASES)


support.run_reproduction(reproduce)
