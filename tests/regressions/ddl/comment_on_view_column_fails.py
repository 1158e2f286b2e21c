"""COMMENT ON COLUMN gives 42809 for a view or a materialized view.

Severity: promise
Trigger: rare use
Promise: Q1
Expected: success, as in PostgreSQL 15.
Got: 42809.
Cause: the statement accepted only a table, and a view had no field for such comments.
"""

import operations_support
import operator_support
import support
import upgrade_support
from sql_support import execute_statement

SETUP = """CREATE TABLE accounts (id int PRIMARY KEY);
    CREATE VIEW account_view AS SELECT id FROM accounts;
    CREATE MATERIALIZED VIEW account_copy AS SELECT id FROM accounts"""
DESCRIPTIONS = """SELECT objoid::regclass::text, objsubid, description, col_description(objoid, objsubid) FROM pg_description
    WHERE objsubid > 0 ORDER BY 1, 2"""
STEPS = [
    ("COMMENT ON COLUMN account_view.id IS 'The key'", "COMMENT"),
    ("COMMENT ON COLUMN account_copy.id IS 'A copy'", "COMMENT"),
    ("COMMENT ON COLUMN account_view.missing IS 'None'", "ERROR 42703"),
    ("CREATE OR REPLACE VIEW account_view AS SELECT id, 0 AS balance FROM accounts", "CREATE VIEW"),
    ("COMMENT ON COLUMN account_view.balance IS 'Removed'; COMMENT ON COLUMN account_view.balance IS NULL", "COMMENT"),
    ('ALTER VIEW account_view RENAME id TO "Key"', "ALTER VIEW"),
    ("REFRESH MATERIALIZED VIEW account_copy", "REFRESH MATERIALIZED VIEW"),
    (DESCRIPTIONS, ["account_copy|1|A copy|A copy", "account_view|1|The key|The key"]),
]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        url = cluster.urls[0]
        connection = support.connect(url)
        connection.execute(SETUP)
        steps = [("COMMENT ON COLUMN accounts.id IS 'The key'", "COMMENT")] if is_control else STEPS
        violations = [f"{statement}: got {actual}, expected {expected}" for statement, expected in steps
                      if (actual := execute_statement(connection, statement)) != expected]
        violations += upgrade_support.check_round_trip(cluster, [DESCRIPTIONS])
        connection.execute("CREATE DATABASE loaded")
        loaded_url = upgrade_support.replace_database(url, "loaded")
        violations += operations_support.load_dump(url, loaded_url)
        expected, actual = (operator_support.fetch_outcome(target, DESCRIPTIONS) for target in (url, loaded_url))
        return violations + ([] if actual == expected else [f"the dump has the comments {actual}; expected {expected}"])


support.run_reproduction(reproduce)
