"""A partition's bound can violate the domain of its key, and PostgreSQL then loads the dump without that partition.

Severity: needless failure (psql prints an error, and the partition's rows are in a separate table)
Trigger: a bound that PostgreSQL would refuse as written
Promise: C3
Expected: CREATE TABLE fails, or the loaded parent has all rows.
Got: ATTACH PARTITION in the dump fails, and the parent has no row.
Cause: DdlEditor::BindPartitionBound() (src/sql/ddl/partitions.cc) converts a bound to the base type, and evaluates no check of the domain.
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
            "CREATE TABLE entries (id int, month month_number) PARTITION BY RANGE (month)"])
        upper_bound = "MAXVALUE" if is_control else 13
        for statement in (f"CREATE TABLE entries_december PARTITION OF entries FOR VALUES FROM (12) TO ({upper_bound})",
                          "INSERT INTO entries VALUES (1, 12)"):
            operator_support.fetch_outcome(cluster.urls[0], statement)  # An error is valid.
        operations_support.load_dump(cluster.urls[0], target_url, "--no-owner")
        expected, actual = (operator_support.fetch_outcome(url, QUERY) for url in (cluster.urls[0], target_url))
        return [] if actual == expected else [f"{QUERY}: expected {expected}, got {actual} in PostgreSQL"]


support.run_reproduction(reproduce)
