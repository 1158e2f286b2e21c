"""A function call gives 42809 if it matches a procedure of the same name through that procedure's OUT parameters.

Severity: promise
Trigger: rare use
Promise: Q1
Expected: the function's result, as in PostgreSQL 15.
Got: 42809.
Cause: the overload resolution of a function call counts a procedure's OUT parameters.
"""

import support
from sql_support import check_cases

SETUP = "CREATE FUNCTION get_fee(amount bigint, rate bigint) RETURNS bigint LANGUAGE sql AS 'SELECT amount * rate'"
PROCEDURE = "CREATE PROCEDURE get_fee(amount int, OUT fee int) LANGUAGE plpgsql AS 'BEGIN fee := amount; END'"


def reproduce(is_control):
    return check_cases(SETUP if is_control else f"{SETUP}; {PROCEDURE}", [[("SELECT get_fee(2, 3)", ["6"])]])


support.run_reproduction(reproduce)
