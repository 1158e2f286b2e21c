"""A restore exits with 0, but a view that compares two tables of one name returns other rows.

Severity: wrong
Trigger: plain use
Promise: O17, O19, C3
Expected: the restored view lists payment 1, which the bank has not confirmed, as the source does.
Got: it is empty after ADD COLUMN or a rename of the table or its schema. If both tables are in one
FROM clause, every backup fails instead: table name "payments" specified more than once.
Cause: RemoveStaleQualifiers() (src/sql/parser/tokens.cc:119) shortens `ledger.payments.id` to
`payments.id`, which the inner `bank.payments` captures. src/sql/catalog/format.cc:99 adds the alias
`payments` without checking that it is unique. pg_get_viewdef() and pg_dump use the same text.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import tempfile

import operator_support
import support

SUBQUERY = """SELECT id FROM ledger.payments WHERE NOT EXISTS
    (SELECT 1 FROM bank.payments WHERE bank.payments.id = ledger.payments.id)"""
JOIN_QUERY = """SELECT ledger.payments.id FROM ledger.payments LEFT JOIN bank.payments
    ON bank.payments.id = ledger.payments.id WHERE bank.payments.id IS NULL"""
CASES = [
    (SUBQUERY, "ALTER TABLE ledger.payments ADD note text"),
    (SUBQUERY, "ALTER TABLE ledger.payments RENAME TO transfers"),
    (SUBQUERY, "ALTER SCHEMA ledger RENAME TO wallet"),
    (JOIN_QUERY, "ALTER TABLE ledger.payments ADD note text"),
]


def fetch_restored_rows(query, migration, backup_directory):
    with support.start_cluster(group_count=1, coordinator_count=1) as source:
        operator_support.run_statements(source.urls[0], [
            "CREATE SCHEMA ledger; CREATE SCHEMA bank",
            "CREATE TABLE ledger.payments (id int); CREATE TABLE bank.payments (id int)",
            "INSERT INTO ledger.payments VALUES (1), (2); INSERT INTO bank.payments VALUES (2)",
            f"CREATE VIEW unconfirmed AS {query}", migration])
        assert operator_support.fetch_outcome(source.urls[0], "TABLE unconfirmed") == [(1,)]
        result = operator_support.run_backup_tool("backup", source, backup_directory)
        if result.returncode != 0:
            return operator_support.get_last_line(result.stderr)
    with support.start_cluster(group_count=1, coordinator_count=1) as target:
        operator_support.run_backup_tool("restore", target, backup_directory)
        return operator_support.fetch_outcome(target.urls[0], "TABLE unconfirmed")


def reproduce(is_control):
    violations = []
    for query, migration in CASES:
        with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as directory:
            rows = fetch_restored_rows(query, "SELECT 1" if is_control else migration, directory)
        if rows != [(1,)]:
            violations.append(f"after {migration}: got {rows}; expected [(1,)]")
    return violations


support.run_reproduction(reproduce)
