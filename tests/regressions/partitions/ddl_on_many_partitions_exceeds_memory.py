"""GRANT, REINDEX, DROP and DDL on a type take memory that is quadratic in the number of partitions.

Severity: hang
Trigger: plain use
Promise: "A table has at most 1,000 partitions" (docs/partitions.md)
Expected: each statement succeeds within query_memory_mb.
Got: 53200, or gigabytes under a larger limit.
Cause: each change of a partition stored its parent, with the copies of all partitions, and DdlEditor retains each replaced definition.
"""

import design_support
import support

PARTITION_COUNT = 200
COLUMN_COUNT = 64


def reproduce(is_control):
    partition_names = [f"entries_{day}" for day in range(5 if is_control else PARTITION_COUNT)]
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, query_memory_mb=128) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("""
            CREATE TYPE state AS ENUM ('open');
            CREATE DOMAIN amount AS bigint;
            CREATE TABLE entries (id int, day int, amount amount, state state) PARTITION BY LIST (day);
            CREATE INDEX ON entries (id)""")
        for day, name in enumerate(partition_names):
            connection.execute(f"CREATE TABLE {name} PARTITION OF entries FOR VALUES IN ({day})")
        for first_index in range(0, COLUMN_COUNT, 8):
            connection.execute("ALTER TABLE entries " + ", ".join(f"ADD attribute_{first_index + index} text" for index in range(8)))
        statements = ["GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC", "REINDEX TABLE entries", "ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
                      "ALTER TYPE state RENAME VALUE 'open' TO 'new'", "ALTER TABLE entries ALTER attribute_0 SET DEFAULT 'none'",
                      f"TRUNCATE {', '.join(partition_names)}", f"DROP TABLE {', '.join(partition_names)}"]
        return [f"{statement[:60]} gave {sql_state}" for statement in statements
                if (sql_state := design_support.run_statements(connection, [statement]))]


support.run_reproduction(reproduce)
