"""DROP COLUMN ... CASCADE drops a view that uses the column only in a whole-row reference to a join.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: Q1, D13
Expected: as in PostgreSQL 15, the view remains.
Got: the view is dropped.
Cause: ListDependentViews() ignores the whole-row references to a table, but not those to a join.
"""

import support
from sql_support import check_cases

SETUP = "CREATE TABLE accounts (id int PRIMARY KEY, note text); CREATE TABLE entries (account_id int)"


def reproduce(is_control):
    source = "accounts source" if is_control else "(accounts JOIN entries ON id = account_id) source"
    return check_cases(SETUP, [[(f"CREATE VIEW documents AS SELECT to_jsonb(source) FROM {source}", "CREATE VIEW"),
                                ("ALTER TABLE accounts DROP note CASCADE", "ALTER TABLE"),
                                ("SELECT count(*) FROM pg_views WHERE viewname = 'documents'", ["1"])]])


support.run_reproduction(reproduce)
