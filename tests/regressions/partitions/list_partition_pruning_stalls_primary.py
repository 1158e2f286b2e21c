"""A query with a long = ANY list on a list-partitioned table blocks the data primary, which is replaced, so unrelated transactions fail.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare use
Promise: L14 (heavy statements cause no election and obey `statement_timeout`); F9
Expected: the primary stays, and an unrelated open transaction commits, as with range partitions of the same keys.
Got: with 100 partitions of 200 merchants each and a list of 100,000 merchants, the primary is silent for seconds. It is replaced, and the open transaction gets 40001.
Cause: FindPartition() (src/sql/catalog/partitions.h:26) compares a key with every value of every list partition. PartitionScan::SelectStorage()
  (src/sql/executor/partition_scan.cc:136) calls it for each element of the array, and neither calls AddWork(). The same linear search routes each inserted row, and
  HaveCommonValue() (src/sql/catalog/partitions.cc:33) blocks a coordinator's loop for 2.5 s when a partition with 50,000 values is added to such a table.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import stress_support
import support

PARTITION_COUNT = 100
MERCHANTS_PER_PARTITION = 200
LIST_LENGTH = 100_000


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        reader, writer = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        reader.execute(f"CREATE TABLE payments (id bigint, merchant int, PRIMARY KEY (id, merchant)) PARTITION BY {'RANGE' if is_control else 'LIST'} (merchant)")
        for index in range(PARTITION_COUNT):
            merchants = range(index * MERCHANTS_PER_PARTITION, (index + 1) * MERCHANTS_PER_PARTITION)
            bound = f"FROM ({merchants.start}) TO ({merchants.stop})" if is_control else f"IN ({', '.join(map(str, merchants))})"
            reader.execute(f"CREATE TABLE payments_{index} PARTITION OF payments FOR VALUES {bound}")
        reader.execute("INSERT INTO payments SELECT id, id FROM generate_series(1, 1000) id")
        writer.execute("CREATE TABLE unrelated_rows (id int PRIMARY KEY)")
        primary_name = cluster.get_nodes(role="data", state="primary")[0]["name"]
        writer.execute("BEGIN")
        writer.execute("INSERT INTO unrelated_rows VALUES (1)")
        reader.execute("SET statement_timeout = '1s'")
        stress_support.try_execute(reader, "SELECT count(*) FROM payments WHERE merchant = ANY(%s::int[])", [list(range(LIST_LENGTH))])
        time.sleep(2)
        violations = []
        if error := stress_support.try_execute(writer, "COMMIT"):
            violations.append(f"COMMIT of an unrelated transaction failed with {error.sqlstate}: {error}")
        if not cluster.get_nodes(name=primary_name, state="primary"):
            violations.append(f"{primary_name} is no longer the primary, without any fault")
        return violations


support.run_reproduction(reproduce)
