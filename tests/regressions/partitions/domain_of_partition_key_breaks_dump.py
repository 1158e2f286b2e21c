"""ALTER COLUMN TYPE gives a partition key a domain that rejects a partition's bound, and PostgreSQL then loads the dump without that partition.

Severity: needless failure (psql prints an error, and the partition's rows are in a separate table)
Trigger: rare use
Promise: C3
Expected: 42P16, as in PostgreSQL and for any other change of the key's type. The loaded parent has all rows.
Got: the statement succeeds, ATTACH PARTITION in the dump fails, and the parent has no row.
Cause: DdlEditor::StorePartitionedTable() (src/sql/ddl/partition_members.cc) compared only the base types of the key.
"""

import operations_support
import operator_support
import support

QUERY = "SELECT count(*) FROM entries"


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(cluster.urls[0], [
            "CREATE DOMAIN month_number AS int CHECK (VALUE BETWEEN 1 AND 12)",
            "CREATE TABLE entries (id int, month int, due_month int) PARTITION BY RANGE (month)",
            "CREATE TABLE entries_december PARTITION OF entries FOR VALUES FROM (12) TO (13)",
            "INSERT INTO entries VALUES (1, 12, 12)"])
        column_name = "due_month" if is_control else "month"
        operator_support.fetch_outcome(cluster.urls[0], f"ALTER TABLE entries ALTER {column_name} TYPE month_number")  # An error is valid.
        operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        expected, actual = (operator_support.fetch_outcome(url, QUERY) for url in (cluster.urls[0], target_url))
        return [] if actual == expected else [f"{QUERY}: expected {expected}, got {actual} in PostgreSQL"]


support.run_reproduction(reproduce)
