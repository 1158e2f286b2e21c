"""pg_constraint omits the foreign keys that a partition inherits, so reflection shows it without them, although they are enforced.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: Q1 and F8; neither docs/partitions.md nor "System catalog" in docs/clients.md lists the difference
Expected: as in PostgreSQL, and as for its inherited checks and primary key, the partition has a row for the key.
Got: none. SQLAlchemy's get_foreign_keys() returns [] for the partition. The row appears after DETACH PARTITION.
Cause: src/sql/system_catalog/relation_tables.cc:190 skips each key that the table does not own.
Repeats: 3 of 3 runs; control 0 of 2.
"""

from support import connect, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (account_id int REFERENCES accounts, month int) PARTITION BY LIST (month);
CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1)
"""
QUERY = "SELECT conname, confrelid::regclass::text FROM pg_constraint WHERE conrelid = 'entries_1'::regclass AND contype = 'f'"


def reproduce(is_control):
    with start_cluster() as cluster:
        connection = connect(cluster.urls[0])
        connection.execute(SCHEMA)
        if is_control:
            connection.execute("ALTER TABLE entries DETACH PARTITION entries_1")
        actual, expected = connection.execute(QUERY).fetchall(), [("entries_account_id_fkey", "accounts")]
        return [] if actual == expected else [f"the foreign keys of entries_1 are {actual}, expected {expected}"]


run_reproduction(reproduce)
