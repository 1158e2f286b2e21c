"""lookup UNION ALL fallback LIMIT 1 can return the fallback although the lookup has a row.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: the row of the lookup, as in a serial plan of PostgreSQL. SQL leaves the order unspecified.
Got: the fallback.
Cause: each group ran both operands, and the first group's row was returned.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = "CREATE TABLE rates (id int PRIMARY KEY, code int); INSERT INTO rates SELECT g, g FROM generate_series(1, 20) g"
QUERY = "SELECT code FROM rates WHERE code = {} UNION ALL SELECT 0 FROM rates {} LIMIT 1"


def reproduce(is_control):
    order = "ORDER BY 1 DESC" if is_control else ""
    return sql_support.check_cases(SETUP, [[(QUERY.format(code, order), [str(code)]) for code in range(1, 21)]])


support.run_reproduction(reproduce)
