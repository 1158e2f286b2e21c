"""In a view, schema.table.column reads an inner relation whose alias is the table's name.

Severity: wrong
Trigger: plain use, with an unusual alias
Promise: Q1, D13
Expected: As in PostgreSQL and outside a view, a name with a schema never denotes an alias.
Got: The view counts 0 rows instead of 1, also in 45c4b11. If the alias is that of another table,
    CREATE VIEW now fails with 42P01; 45c4b11 created a view with wrong rows.
Cause: FindRange() in src/sql/binder/scope.cc accepts `written_schema`, which BindRelation() in
    src/sql/binder/bind_from.cc sets and an alias does not clear.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE items (id int PRIMARY KEY);
INSERT INTO items VALUES (1), (2);
CREATE TABLE copies AS TABLE items;
"""
CREATION = """
CREATE VIEW {table}_ranks AS
SELECT (SELECT count(*) FROM public.{table} {alias} WHERE {alias}.id < public.items.id)
FROM public.items
"""


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[
        (CREATION.format(table=table, alias="other" if is_control else "items"), "CREATE VIEW"),
        (f"TABLE {table}_ranks ORDER BY 1", ["0", "1"]),
    ] for table in ["items", "copies"]])


support.run_reproduction(reproduce)
