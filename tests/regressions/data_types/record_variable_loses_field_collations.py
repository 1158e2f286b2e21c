"""A record variable loses the collation C of its fields if it gets a row as one value from a subquery, a field or a computed ROW().

Severity: wrong
Trigger: rare use
Promise: F1
Expected: upper() of such a field converts only ASCII letters, as in PostgreSQL 15.
Got: the result of the default collation.
Cause: The interpreter derived the collations from the bound expression, which has none for these sources.
Control: the variable has the table's row type.
"""

import support
from sql_support import check_cases

STATEMENTS = ["copy := (SELECT names FROM names)", """copy := ROW(('é' || '')::text COLLATE "C")""",
              "SELECT names INTO parent FROM names; copy := parent.names"]


def reproduce(is_control):
    return check_cases(
        """CREATE TABLE names (f1 text COLLATE "C"); INSERT INTO names VALUES ('é')""",
        [[(f"""DO $$ DECLARE parent record; copy {"names" if is_control else "record"};
               BEGIN {statement}; ASSERT upper(copy.f1) = 'é'; END $$""", "DO")]
         for statement in STATEMENTS])


support.run_reproduction(reproduce)
