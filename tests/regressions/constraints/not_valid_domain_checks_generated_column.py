"""A NOT VALID domain check blocks an UPDATE that changes no input of the generated column.

Severity: minor (45c4b11 has no NOT VALID for domains)
Trigger: plain use
Promise: D17, Q1
Expected: UPDATE 1, as in PostgreSQL.
Got: 23514.
Cause: is_assigned in WriteRowOperator (c20bb9b) holds for every generated column.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE DOMAIN amount AS int;
CREATE TABLE fees (id int PRIMARY KEY, base int, note text, fee amount {});
INSERT INTO fees (id, base) VALUES (1, -1);
"""


def reproduce(is_control):
    source = "DEFAULT -1" if is_control else "GENERATED ALWAYS AS (base) STORED"
    return sql_support.check_cases(SETUP.format(source), [[
        ("ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID", "ALTER DOMAIN"),
        ("UPDATE fees SET note = 'checked'", "UPDATE 1"),
        ("UPDATE fees SET base = -2", "UPDATE 1" if is_control else "ERROR 23514"),
    ]])


support.run_reproduction(reproduce)
