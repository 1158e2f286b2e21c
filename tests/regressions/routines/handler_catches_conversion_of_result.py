"""A function's handler catches the failed conversion of its RETURN value.

Severity: wrong
Trigger: rare use
Promise: F1
Expected: as in PostgreSQL, the call fails. A handler catches only the conversion of RETURN NEXT.
Got: the handler runs, and the call returns its value.
Cause: RETURN converted its value within the block.
"""

import sql_support
import support

SCHEMA = """
CREATE FUNCTION parse_amount(input text) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RETURN input{cast}; EXCEPTION WHEN OTHERS THEN RETURN -1; END $$;
CREATE FUNCTION parse_amounts(input text) RETURNS SETOF int LANGUAGE plpgsql AS $$
BEGIN RETURN NEXT input; EXCEPTION WHEN OTHERS THEN RETURN NEXT -1; END $$;
"""


def reproduce(is_control):
    return sql_support.check_cases(SCHEMA.format(cast="::int" if is_control else ""), [
        [("SELECT parse_amount('x')", ["-1"] if is_control else "ERROR 22P02")],
        [("SELECT parse_amount('7')", ["7"])],
        [("SELECT * FROM parse_amounts('x')", ["-1"])],
    ])


support.run_reproduction(reproduce)
