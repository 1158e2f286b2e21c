"""A restore exits with 0, but distributes a table by another column than the source did.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: O17
Expected: the restored table is hashed by `id`, as in the source.
Got: it is hashed by `currency`, so all 1,000 rows are on one group, and a search by `id` asks every group.
Cause: src/sql/dump/table_dump.cc:110 omits DISTRIBUTE BY unless it was written, but an implicit column depends on the table's history:
src/sql/ddl/table_creation.cc:141 keeps it when the primary key is dropped. src/sql/system_catalog/relation_tables.cc:78 has the same test for pg_dump.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import tempfile

import operator_support
import support

QUERY = "SELECT * FROM snapshard_distribution"


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as backup_directory:
        with support.start_cluster(coordinator_count=1) as source:
            operator_support.run_statements(source.urls[0], [
                "CREATE TABLE payments (currency text, id bigint PRIMARY KEY)",
                "INSERT INTO payments SELECT 'EUR', n FROM generate_series(1, 1000) n",
                "" if is_control else "ALTER TABLE payments DROP CONSTRAINT payments_pkey"])
            expected = operator_support.fetch_outcome(source.urls[0], QUERY)[0][:4]
            operator_support.run_backup_tool("backup", source, backup_directory).check_returncode()
        with support.start_cluster(coordinator_count=1) as target:
            operator_support.run_backup_tool("restore", target, backup_directory).check_returncode()
            actual = operator_support.fetch_outcome(target.urls[0], QUERY)[0][:4]
            row_counts = operator_support.fetch_outcome(target.urls[0], "SELECT * FROM snapshard_shard_rows")
    return [] if actual == expected else [f"the distribution was {expected} and is {actual}; rows by group: {row_counts}"]


support.run_reproduction(reproduce)
