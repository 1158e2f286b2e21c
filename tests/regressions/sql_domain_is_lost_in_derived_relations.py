"""A column of CREATE TABLE AS or of a view loses its domain, so the new table stores values that the domain forbids.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q1, D17 (docs/sql-types.md lists the difference under Enums and domains)
Expected: 23514 for a negative amount; the view's column has the type positive_amount.
Got: the row is stored; the type is integer.
Cause: only a table's column records a domain (src/sql/ddl/table_creation.cc:65). src/sql/binder/bind_from.cc:199 and
  bind_expression.cc:301 give every expression the base type.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE DOMAIN positive_amount AS int CHECK (VALUE > 0);
CREATE TABLE payments (id int PRIMARY KEY, amount positive_amount);
"""
CASES = [
    [
        ("CREATE TABLE archive AS SELECT * FROM payments", "SELECT 0"),
        ("INSERT INTO archive VALUES (1, -5)", "ERROR 23514"),
    ],
    [
        ("CREATE VIEW report AS SELECT * FROM payments", "CREATE VIEW"),
        ("SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'report'::regclass AND attname = "
         "'amount'",
         ["positive_amount"]),
    ],
]
CONTROL_CASES = [
    [
        ("CREATE TABLE archive (LIKE payments)", "CREATE TABLE"),
        ("INSERT INTO archive VALUES (1, -5)", "ERROR 23514"),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
