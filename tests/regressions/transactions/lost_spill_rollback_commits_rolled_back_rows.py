"""After two members lose their directories, the third commits the rows of a large INSERT that ROLLBACK TO had undone.

Severity: wrong
Trigger: rare fault. A standby crashes between a large INSERT and its ROLLBACK TO. After the COMMIT, the other two members lose their directories.
Promise: G1, G3, O15 (docs/guarantees.md: "The group then stops rather than serve a part of a transaction").
Expected: the table is empty, as when the standby crashes after the ROLLBACK TO (--control), or the primary exits with XX001.
Got: the group serves thousands of rows that were never committed, and `cluster verify` exits with 0.
Cause: GroupState::ApplyRecord(SpillRollbackRecord) (src/datanode/group_state.cc:186) does not raise last_write_index. A transaction
without other writes on the group logs no prepare, so its vote names the index of its last spill, which the lagging member has.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import operator_support
import storage_support
import support

COUNT_QUERY = "SET statement_timeout = 5000; SELECT count(*) FROM payments"


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        lagging_name = cluster.get_nodes(group=1, state="standby")[0]["name"]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE payments (id int PRIMARY KEY, amount int)")
            connection.execute("CREATE TABLE imports (id int PRIMARY KEY, state text)")
            connection.execute("INSERT INTO imports SELECT id, 'pending' FROM generate_series(1, 20) id")
            import_id = storage_support.list_shard_ids(connection, "imports", 0)[0]
            connection.execute("BEGIN; SAVEPOINT before_import")
            connection.execute("INSERT INTO payments SELECT id, 100 FROM generate_series(1, 40000) id")
            assert support.fetch_value(connection, "SELECT count(*) FROM payments") == 40000  # Logs the last spill.
            if is_control:
                connection.execute("ROLLBACK TO before_import")
            time.sleep(0.5)
            storage_support.kill_node(cluster, lagging_name)
            connection.execute("ROLLBACK TO before_import")
            connection.execute(f"UPDATE imports SET state = 'rejected' WHERE id = {import_id}")
            connection.execute("COMMIT")
        assert operator_support.fetch_outcome(url, COUNT_QUERY) == [(0,)]

        for node in cluster.get_nodes(group=1):
            storage_support.kill_node(cluster, node["name"], empties_directory=node["name"] != lagging_name)
        cluster.run_command("up", "--timeout", 10, check=False)
        outcome = operator_support.fetch_outcome(url, COUNT_QUERY)
        print(outcome)
        if isinstance(outcome, list) and outcome != [(0,)]:
            exit_status = cluster.run_command("verify", check=False).returncode
            return [f"payments has {outcome} rows, and verify exits with {exit_status}; expected 0 rows or an error"]
        return []


support.run_reproduction(reproduce)
