"""A volatile or set-returning argument is evaluated although the body of the SQL function does not use it.

Severity: different result
Trigger: rare use
Promise: Q1
Expected: PostgreSQL 15 inlines the function and discards the argument, so the sequence does not advance and no row repeats.
Got: nextval() runs for each row, and generate_series() repeats each row.
Cause: LoadExpandableBody() in src/sql/binder/expand_function.cc keeps such a call. The binder has already added a set-returning call to its scope.
Control: the body uses the argument.
Open: yes
"""

import sql_support
import support


def reproduce(is_control):
    body = "SELECT used + 1 + 0 * other" if is_control else "SELECT used + 1"
    setup = f"""CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1); CREATE SEQUENCE counter;
                CREATE FUNCTION add_one(used int, other bigint) RETURNS bigint LANGUAGE sql AS '{body}'"""
    return sql_support.check_cases(setup, [
        [("SELECT add_one(id, nextval('counter')) FROM items", ["2"]),
         ("SELECT nextval('counter')", ["2" if is_control else "1"])],
        [("SELECT add_one(id, generate_series(1, 2)) FROM items", ["2", "2"] if is_control else ["2"])]])


support.run_reproduction(reproduce)
