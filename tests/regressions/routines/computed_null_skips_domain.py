"""A computed NULL skips the NOT NULL domain of a result's field, or of a row variable's if all fields are NULL, if its query reads any domain.

Severity: wrong
Trigger: rare use
Promise: F1
Expected: 23502, as in PostgreSQL 15, unless the column already has that domain.
Got: NULL in the field.
Cause: ConvertRow() and CheckFieldDomains() knew only whether the whole query uses a domain, and not which domain each column has.
Control: the domain allows NULL.
"""

import support
from sql_support import check_cases

SCHEMA = """
CREATE TABLE payments (id int PRIMARY KEY, amount amount);
INSERT INTO payments VALUES (1, 5);
CREATE VIEW refunds AS SELECT refund.* FROM payments LEFT JOIN payments refund ON false;
CREATE FUNCTION get_null() RETURNS int LANGUAGE sql AS 'SELECT NULL::int';
CREATE FUNCTION get_amount() RETURNS amount LANGUAGE sql AS 'SELECT 1';
"""
COMPUTED_VALUES = ["NULL::int", "amount + 0", "get_null()", "(SELECT max(amount) FROM refunds)"]
COPIED_VALUES = ["amount", "(refunds).amount", "(ARRAY[amount])[1]", "(SELECT get_amount() WHERE false)", "(SELECT 1::amount WHERE false)"]


def reproduce(is_control):
    cases = []
    for value in COMPUTED_VALUES + COPIED_VALUES:
        query = f"SELECT id, {value} AS amount FROM refunds"
        is_refused = value in COMPUTED_VALUES and not is_control
        cases.append([
            (f"DO $$DECLARE payment payments; BEGIN {query} INTO payment; END$$", "ERROR 23502" if is_refused else "DO"),
            (f"CREATE OR REPLACE FUNCTION get_refund() RETURNS payments LANGUAGE sql AS '{query}'; SELECT * FROM get_refund()",
             "ERROR 23502" if is_refused else ["NULL|NULL"])])
    return check_cases(f"CREATE DOMAIN amount AS int {'' if is_control else 'NOT NULL'};{SCHEMA}", cases)


support.run_reproduction(reproduce)
