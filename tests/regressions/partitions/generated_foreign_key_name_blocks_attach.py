"""ATTACH PARTITION fails with 42710 if a renamed table and its new parent have different foreign keys with the same generated name.

Severity: needless failure
Trigger: plain use
Promise: sql.md: ATTACH PARTITION and foreign keys behave as in PostgreSQL.
Expected: success, as in PostgreSQL 15, which names the parent's key entries_account_fkey1.
Got: 42710.
Cause: a generated name is unique only within its table, and DefectFinder::CheckNamesAcrossKinds() refuses the duplicate.
"""

import support
from sql_support import execute_statement


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY);
            CREATE TABLE entries (year int, account int {"CONSTRAINT old_key" if is_control else ""} REFERENCES accounts);
            ALTER TABLE entries RENAME TO entries_2026;
            CREATE TABLE entries (year int, account int REFERENCES accounts ON DELETE CASCADE) PARTITION BY LIST (year)""")
        actual = execute_statement(connection, "ALTER TABLE entries ATTACH PARTITION entries_2026 FOR VALUES IN (2026)")
        return [] if actual == "ALTER TABLE" else [f"ATTACH PARTITION gave {actual}"]


support.run_reproduction(reproduce)
