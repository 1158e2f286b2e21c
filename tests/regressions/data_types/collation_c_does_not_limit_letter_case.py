"""With the collation C or POSIX, upper(), lower() and ILIKE convert letters outside ASCII.

Severity: wrong
Trigger: rare use
Promise: F1
Expected: only ASCII letters change their case, as in PostgreSQL 15.
Got: the result of the default collation.
Cause: the binder derives each expression's collation, but no function depends on it.
Control: the default collation.
"""

import support
from sql_support import check_cases


def reproduce(is_control):
    collation = "default" if is_control else "C"
    expected = ["É|t"] if is_control else ["é|f"]
    return check_cases(
        f"""CREATE TABLE names (declared text COLLATE "{collation}", plain text); INSERT INTO names VALUES ('é', 'é')""",
        [[(f"SELECT upper({value}), {value} ILIKE 'É' FROM names", expected)]
         for value in ("declared", f'plain COLLATE "{collation}"')])


support.run_reproduction(reproduce)
