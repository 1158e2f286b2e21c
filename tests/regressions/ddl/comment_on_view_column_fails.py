"""COMMENT ON COLUMN gives 42809 for a view or a materialized view.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: Q1
Expected: success, as in PostgreSQL 15.
Got: 42809.
Cause: not diagnosed.
"""

import support
from sql_support import check_cases

SETUP = """CREATE TABLE accounts (id int PRIMARY KEY);
    CREATE VIEW account_view AS SELECT id FROM accounts;
    CREATE MATERIALIZED VIEW account_copy AS SELECT id FROM accounts"""


def reproduce(is_control):
    relations = ["accounts"] if is_control else ["account_view", "account_copy"]
    return check_cases(SETUP, [[(f"COMMENT ON COLUMN {relation}.id IS 'The key'", "COMMENT")] for relation in relations])


support.run_reproduction(reproduce)
