"""The error of a constraint violation names its table, but not the schema of that table.

Severity: promise
Trigger: plain use
Promise: C6
Expected: the field `s` of the ErrorResponse, as in PostgreSQL 15.
Got: 3f5e11b6 sent none.
Cause: WriteDiagnostic() had no such field.
"""

import psycopg

import support

SETUP = """
    CREATE SCHEMA bank; CREATE SCHEMA audit;
    CREATE TABLE bank.accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0), note text);
    CREATE TABLE audit.entries (account int REFERENCES bank.accounts);
    CREATE TABLE audit.holds (account int REFERENCES bank.accounts INITIALLY DEFERRED, code int UNIQUE INITIALLY DEFERRED);
    INSERT INTO bank.accounts VALUES (1, 0), (2, 0);
    INSERT INTO audit.entries VALUES (1)"""
CASES = [
    ("INSERT INTO bank.accounts VALUES (1, 0)", "bank.accounts"),
    ("INSERT INTO bank.accounts VALUES (3, NULL)", "bank.accounts"),
    ("UPDATE bank.accounts SET balance = -1", "bank.accounts"),
    ("INSERT INTO audit.entries VALUES (3)", "audit.entries"),
    ("DELETE FROM bank.accounts", "audit.entries"),
    ("INSERT INTO audit.holds VALUES (3)", "audit.holds"),
    ("BEGIN; INSERT INTO audit.holds VALUES (1, 1), (1, 1); COMMIT", "audit.holds"),
    ("ALTER TABLE bank.accounts ADD CHECK (balance > 0)", "bank.accounts"),
    ("ALTER TABLE bank.accounts ALTER note SET NOT NULL", "bank.accounts"),
    ("CREATE UNIQUE INDEX ON bank.accounts (balance)", "bank.accounts"),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SETUP)
        for statement, expected in [("SELECT 1 / 0", "None.None")] if is_control else CASES:
            try:
                connection.execute(statement)
                actual = "no error"
            except psycopg.Error as error:
                actual = f"{error.diag.schema_name}.{error.diag.table_name}"
            if actual != expected:
                violations.append(f"{statement} reported {actual}; expected {expected}")
    return violations


support.run_reproduction(reproduce)
