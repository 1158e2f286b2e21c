"""A table with foreign keys to a partitioned table and to its partition gets orphans, and after DROP of the partition, each backup crashes the coordinator.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare use
Promise: "a foreign key that references [one partition]" fails with 0A000 (docs/partitions.md); foreign keys hold
Expected: 0A000, as for a table with only the key to the partition, or both keys are enforced as in PostgreSQL.
Got: both keys are accepted. DELETE through the parent ignores the key to the partition, and DELETE from the partition ignores the key to the parent.
  DROP TABLE of the partition leaves its key. Then each backup, each INSERT, DROP CONSTRAINT and DROP TABLE of the referencing table
  stops the coordinator (SIGSEGV, or "catalog.cc:131: check failed"), so no statement can remove the key.
Cause: StoreTable() (src/sql/ddl/ddl_editor.cc:140) replaces all of the child's keys in the partition's incoming_foreign_keys, the copy of the parent's included.
  CheckPartition() (src/sql/ddl/partition_members.cc:98) compares only the sizes of the two lists, which are then equal.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        operator_support.run_statements(url, [
            "CREATE TABLE entries (id int, year int, PRIMARY KEY (id, year)) PARTITION BY LIST (year)",
            "CREATE TABLE entries_2026 PARTITION OF entries FOR VALUES IN (2026)",
            "CREATE TABLE entries_2027 PARTITION OF entries FOR VALUES IN (2027)",
            "INSERT INTO entries VALUES (1, 2026), (2, 2026), (3, 2027)",
            "CREATE TABLE corrections (id int, year int, original_id int, original_year int, FOREIGN KEY (id, year) REFERENCES entries)"])
        outcome = operator_support.fetch_outcome(
            url, f"ALTER TABLE corrections ADD FOREIGN KEY (original_id, original_year) REFERENCES {'entries' if is_control else 'entries_2026'}")
        if str(outcome).startswith("0A000"):
            return []
        operator_support.run_statements(url, ["INSERT INTO corrections VALUES (1, 2026, 2, 2026)"])
        violations = [f"{statement} returns {actual}; expected 23503"
                      for statement in ("DELETE FROM entries_2026 WHERE id = 1", "DELETE FROM entries WHERE id = 2")
                      if not str(actual := operator_support.fetch_outcome(url, statement)).startswith("23503")]
        operator_support.run_statements(url, ["DELETE FROM corrections", "DROP TABLE entries_2026 CASCADE"])
        result = operator_support.run_backup_tool("backup", cluster, cluster.directory.parent / "backup")
        if result.returncode != 0:
            violations.append(f"the backup exited with {result.returncode}: {operator_support.get_last_line(result.stderr)}")
        support.wait_until(lambda: cluster.get_nodes(role="coordinator", pid=None), timeout_s=1)
        cluster.run_command("up")
        if (actual := operator_support.fetch_outcome(url, "DROP TABLE corrections")) != []:
            violations.append(f"DROP TABLE corrections returns {actual}")
        return violations + [line for line in (cluster.directory / "logs" / "coordinator-0.log").read_text().splitlines() if "*** SIG" in line]


support.run_reproduction(reproduce)
