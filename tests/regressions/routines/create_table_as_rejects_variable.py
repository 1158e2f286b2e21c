"""CREATE TABLE AS in a PL/pgSQL routine gives 42703 for a variable.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: Q1
Expected: a table with the variable's value, as in PostgreSQL 15.
Got: 42703.
Cause: not diagnosed.
"""

import support
from sql_support import check_cases


def reproduce(is_control):
    block = f"DO $$ DECLARE fee int := 5; BEGIN CREATE TABLE fees AS SELECT {5 if is_control else 'fee'} AS amount; END $$"
    return check_cases("SELECT 1", [[(block, "DO"), ("SELECT amount FROM fees", ["5"])]])


support.run_reproduction(reproduce)
