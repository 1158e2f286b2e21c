"""Creates the recorder's tables, and reads their contents after a run."""

import itertools
import re

import psycopg

from history import ACCOUNT_COUNT, HOT_ACCOUNT_COUNT, INITIAL_BALANCE, INITIAL_TRANSFER_ID

LIST_KEY_COUNT = 40_000
COUNTERS_PER_GROUP = 256

TABLES = {
    "fault_accounts": "id bigint PRIMARY KEY, balance bigint NOT NULL, padding text NOT NULL",
    "fault_entries": "account_id bigint, transfer_id bigint, amount bigint NOT NULL, "
                     "PRIMARY KEY (account_id, transfer_id)",
    "fault_lists": "id bigint PRIMARY KEY, elements text NOT NULL",
    "fault_counters": "id bigint, slot integer, value bigint NOT NULL, PRIMARY KEY (id, slot)",
    "fault_merchants": "id bigint PRIMARY KEY, version bigint, "
                       "balance bigint CHECK (balance >= 0), transfer_id bigint, "
                       "previous_transfer_id bigint",
    "fault_merchant_entries": "transfer_id bigint, merchant_id bigint, "
                              "amount bigint CHECK (amount <> 0), "
                              "PRIMARY KEY (transfer_id, merchant_id)",
}


def find_keys_by_group(connection):
    """Returns the hot account IDs of each group. Every table's key hashes in the same way."""
    keys_by_group = {}
    for key in range(HOT_ACCOUNT_COUNT):
        plan = connection.execute(f"EXPLAIN SELECT * FROM fault_accounts WHERE id = {key}")
        match = re.search(r"shard (\d+)", str(plan.fetchall()))
        keys_by_group.setdefault(int(match[1]) if match else 0, []).append(key)
    return dict(sorted(keys_by_group.items()))


def copy_rows(connection, table, rows):
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write("".join("\t".join(map(str, row)) + "\n" for row in rows))


def create_tables(url):
    """Replaces the tables, and returns find_keys_by_group()."""
    with psycopg.connect(url, autocommit=True) as connection:
        for table, columns in TABLES.items():
            connection.execute(f"DROP TABLE IF EXISTS {table}")
            connection.execute(f"CREATE TABLE {table} ({columns})")
        connection.execute("DROP SEQUENCE IF EXISTS fault_sequence; CREATE SEQUENCE fault_sequence")
        keys_by_group = find_keys_by_group(connection)
        # The padding makes a report's cursor larger than the buffers between the nodes.
        copy_rows(connection, "fault_accounts",
                  ((key, INITIAL_BALANCE, "x" * 300) for key in range(ACCOUNT_COUNT)))
        copy_rows(connection, "fault_lists", ((key, "") for key in range(LIST_KEY_COUNT)))
        copy_rows(connection, "fault_merchants",
                  ((key, 0, 0, INITIAL_TRANSFER_ID, INITIAL_TRANSFER_ID) for key in range(2)))
        counter_keys = [keys[0] for keys in keys_by_group.values()]
        copy_rows(connection, "fault_counters",
                  itertools.product(counter_keys, range(COUNTERS_PER_GROUP), [0]))
    return keys_by_group


def read_tables(url):
    """Returns the fields of a `stored` record."""
    queries = {
        "accounts": "SELECT id, balance FROM fault_accounts",
        "entries": "SELECT transfer_id, account_id, amount FROM fault_entries",
        "lists": "SELECT id, elements FROM fault_lists WHERE elements <> ''",
        "counters": "SELECT id, slot, value FROM fault_counters WHERE value <> 0",
        "merchants": "SELECT id, version, balance, transfer_id FROM fault_merchants",
        "merchant_entries": "SELECT transfer_id, merchant_id, amount FROM fault_merchant_entries",
    }
    with psycopg.connect(url) as connection:
        connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        return {name: sorted(connection.execute(query)) for name, query in queries.items()}
