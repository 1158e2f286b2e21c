"""CREATE TABLE AS in a PL/pgSQL routine gives 42703 for a variable.

Severity: promise
Trigger: rare use
Promise: Q1
Expected: a table with the variable's value, as in PostgreSQL 15.
Got: 42703.
Cause: the DDL editor binds the query with the routine's parameters, but without their names.
"""

import support
from sql_support import check_cases


def reproduce(is_control):
    block = f"DO $$ DECLARE fee int := 5; BEGIN CREATE TABLE fees AS SELECT {5 if is_control else 'fee'} AS amount; END $$"
    setup = f"""CREATE FUNCTION create_rates(int, int, int) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN CREATE TABLE rates AS SELECT {"20, 30" if is_control else "$2, $3"} AS last_rate; END $$"""
    return check_cases(setup, [[(block, "DO"), ("SELECT amount FROM fees", ["5"])],
                               [("SELECT create_rates(10, 20, 30)", [""]), ("SELECT * FROM rates", ["20|30"])]])


support.run_reproduction(reproduce)
