"""A cascading DELETE takes quadratic time if the last table has a CASCADE key and a NO ACTION key, even if that table is empty.

Severity: promise (a regression of b244c68)
Trigger: plain use
Promise: D11
Expected: DELETE of 8,000 customers in about 0.1 s, as with 0dd6aaf.
Got: 57014 after 10 s. 4,000 customers take 11 s. With an index on each referencing column they take 1.5 s instead of 0.09.
Cause: FindConflicts() (src/sql/planner/foreign_key_order.cc) propagates the conflict of the two keys of `transfers` to their
    common source, so the cascade to `accounts` conflicts with itself. TakeNextRun() then makes one run, with a scan of
    `accounts` on all groups, for each customer. The same follows from two SET NULL keys with CHECK (a <> b).
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE accounts (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE CASCADE);
CREATE TABLE transfers (id int PRIMARY KEY, source_id int REFERENCES accounts ON DELETE CASCADE,
                        target_id int REFERENCES accounts ON DELETE {action});
INSERT INTO customers SELECT generate_series(1, 8000);
INSERT INTO accounts SELECT id, id FROM customers;
"""
CASE = [("SET statement_timeout = '10s'", "SET"), ("DELETE FROM customers", "DELETE 8000")]


def reproduce(is_control):
    return sql_support.check_cases(SETUP.format(action="CASCADE" if is_control else "NO ACTION"), [CASE])


support.run_reproduction(reproduce)
