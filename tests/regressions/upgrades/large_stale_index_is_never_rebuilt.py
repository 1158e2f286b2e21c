"""After an upgrade, a stale unique index that exceeds one transaction's memory is never rebuilt, and its table refuses every new row.

Severity: promise (insertions fail until the operator drops the index or raises query_memory_mb)
Trigger: an upgrade, with a large unique index on a function that has changed, such as regexp_replace() with alternatives in a group
Promise: D18, O24
Expected: the index is rebuilt, and an INSERT then succeeds.
Got: each rebuild logs "out of memory", and each INSERT gives 55000. CREATE INDEX gives 53200, so the index cannot be replaced either.
Cause: RunRowWork() (src/sql/ddl/ddl_steps.cc) let the sort of the entries hold 64 MiB, whatever work_mem and query_memory_mb were.
  A transaction gets half of query_memory_mb, so with 64 the sort failed before it could continue on disk.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support

ROW_COUNT = 1_000_000
BATCH_ROW_COUNT = 20_000


def reproduce(is_control):
    with operator_support.start_released_cluster(is_control, group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        operator_support.run_statements(url, [
            "CREATE TABLE customers (id int PRIMARY KEY, phone text)",
            "CREATE UNIQUE INDEX ON customers (regexp_replace(phone, '^([+]|00)', ''))",
            *(f"INSERT INTO customers SELECT n, '+49' || n FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) n"
              for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT))])
        cluster.run_command("down")
        cluster.binary = support.arguments.binary
        cluster.apply_settings(query_memory_mb=64)  # 0.1.0 lacks this key.
        outcomes = []

        def count_failed_rebuilds():
            return (cluster.directory / "logs/coordinator-0.log").read_text().count('error=\\"out of memory')

        def has_final_outcome():
            outcomes.append(operator_support.fetch_outcome(url, "INSERT INTO customers VALUES (-1, '+331')"))
            return outcomes[-1] == [] or count_failed_rebuilds() >= 4

        support.wait_until(has_final_outcome, timeout_s=300)
        return [] if outcomes[-1] == [] else [f"after {count_failed_rebuilds()} failed rebuilds, INSERT gives {outcomes[-1]}"]


support.run_reproduction(reproduce)
