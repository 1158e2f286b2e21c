"""A transaction that alternates SAVEPOINT and DDL makes the coordinator grow by gigabytes outside query_memory_mb.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L12, L2
Expected: 53200 or 54000; with query_memory_mb = 512 the RSS stays below 2,000 MB.
Got: With a definition of 1 MB, the coordinator's RSS passes 4,000 MB within 2,500 savepoints, where the script ends it.
Cause: src/coordinator/session/state/transaction_block.cc:160-162 counts only a savepoint's name, although each one retains its
  version of the catalog, with the encoded and the decoded form of every changed definition.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def create_savepoints(connection, is_released):
    connection.execute("BEGIN")
    statements = "SAVEPOINT step; ALTER TABLE accounts ALTER balance SET DEFAULT 0" + ("; RELEASE step" if is_released else "")
    for _ in range(2500):
        if stress_support.try_execute(connection, statements):
            return


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        stress_support.try_execute(connection, f"COMMENT ON TABLE accounts IS '{'x' * 1_000_000}'")
        return stress_support.find_memory_growth(cluster, lambda: create_savepoints(connection, is_released=is_control))


support.run_reproduction(reproduce)
