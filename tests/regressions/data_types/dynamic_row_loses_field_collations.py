"""A record variable gets wrong field collations if only the execution determines its row type.

Severity: wrong
Trigger: rare use
Promise: F1
Expected: upper() of a field follows the collation that the field has in the assigned row, as in PostgreSQL 15.
Got: the result of the default collation, or of the collation in another branch of a CASE.
Cause: the binder derived the collations, and a row value had none.
Control: the variable has a declared row type.
"""

import support
from sql_support import check_cases

# The statement, the row type of its value, and the expected result of upper().
CASES = [("copy := get_row()", "names", "é"),
         ("EXECUTE 'SELECT $1 AS name' INTO parent USING name; copy := parent.name", "names", "é"),
         ("copy := CASE WHEN name.f1 = '' THEN name ELSE ROW('é'::text) END", "plain_names", "É"),
         ("SELECT CASE WHEN f1 = '' THEN ROW(f1 COLLATE \"default\") ELSE names END AS name INTO parent FROM names ORDER BY f1; copy := parent.name", "names", "é")]


def reproduce(is_control):
    return check_cases(
        """CREATE TABLE names (f1 text COLLATE "C"); CREATE TABLE plain_names (f1 text); INSERT INTO names VALUES ('é');
           CREATE FUNCTION get_row() RETURNS record LANGUAGE plpgsql AS $$
           DECLARE name names := ROW('é'); BEGIN RETURN name; END $$""",
        [[(f"""DO $$ DECLARE name names := ROW('é'); parent record; copy {row_type if is_control else "record"};
               BEGIN {statement}; ASSERT upper(copy.f1) = '{expected}'; END $$""", "DO")]
         for statement, row_type, expected in CASES])


support.run_reproduction(reproduce)
