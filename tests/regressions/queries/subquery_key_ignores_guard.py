"""A correlated subquery computes its lookup key for outer rows that its own first condition excludes, so the query fails.

Severity: promise
Trigger: plain use
Promise: Q1, Q13
Expected: 1|shop and 2|NULL, as on PostgreSQL 15, which tests a condition on the outer row before it scans.
Got: 22P02, invalid input syntax for type bigint: "DE89". The control, whose comparison cannot use the index, succeeds.
Cause: src/sql/planner/access_path.cc (ApplyIndex) makes the cast a scan key, and leaves the condition that reads only
    outer columns in the filter above that scan.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE merchants (id bigint PRIMARY KEY, name text);
CREATE TABLE payments (id int PRIMARY KEY, payee_type text, payee text);
INSERT INTO merchants VALUES (7, 'shop');
INSERT INTO payments VALUES (1, 'merchant', '7'), (2, 'iban', 'DE89');
"""


def reproduce(is_control):
    comparison = "merchants.id - payee::bigint = 0" if is_control else "merchants.id = payee::bigint"
    query = f"SELECT id, (SELECT name FROM merchants WHERE payee_type = 'merchant' AND {comparison}) FROM payments ORDER BY id"
    return sql_support.check_cases(SETUP, [[(query, ["1|shop", "2|NULL"])]])


support.run_reproduction(reproduce)
