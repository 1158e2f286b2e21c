"""The whole row of a function in FROM is a bare value if its row type has one field, so jsonb_agg(t) gives [1] instead of [{"id": 1}].

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: F1, F17; docs/functions.md lists composite types and the row type of a table as results
Expected: as in PostgreSQL, a record with one field. Only a function with a scalar result, or one OUT parameter, gives a bare value.
Got: the field's value. row_to_json(t) fails with 42883.
Cause: src/sql/binder/bind_from.cc:366 sets is_scalar from the number of columns, not from the function's result type.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE TABLE blocked_accounts (id int PRIMARY KEY);
INSERT INTO blocked_accounts VALUES (1);
CREATE FUNCTION list_blocked_accounts() RETURNS SETOF blocked_accounts LANGUAGE sql AS 'SELECT * FROM blocked_accounts';
"""


def reproduce(is_control):
    source = "blocked_accounts" if is_control else "list_blocked_accounts()"
    return sql_support.check_cases(SCHEMA, [[(f"SELECT jsonb_agg(t) FROM {source} t", ['[{"id": 1}]'])],
                                            [(f"SELECT row_to_json(t) FROM {source} t", ['{"id":1}'])]])


support.run_reproduction(reproduce)
