"""After DROP NOT NULL on a partitioned table, a partition's own primary key accepts NULL. The backup exits with 0, and the restore omits those rows.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare use
Promise: Q1; O19, "A backup that succeeds has only rows that load unchanged"
Expected: 42P16, "column is in a primary key", as in PostgreSQL.
Got: the primary key stores a NULL. The restore prints "omitted 1 rows ... violates not-null constraint".
Cause: InheritColumns() (src/sql/ddl/partition_members.cc:176) copies the parent's change of is_not_null without the checks of DROP NOT NULL.
  A partition's own identity column becomes nullable in the same way, with the same result.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support
import upgrade_support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        operator_support.run_statements(url, [
            "CREATE TABLE entries (account int NOT NULL, year int, reference text NOT NULL) PARTITION BY LIST (year)",
            "CREATE TABLE entries_2026 PARTITION OF entries FOR VALUES IN (2026)",
            f"ALTER TABLE entries_2026 ADD {'UNIQUE' if is_control else 'PRIMARY KEY'} (account, reference)"])
        if str(operator_support.fetch_outcome(url, "ALTER TABLE entries ALTER reference DROP NOT NULL")).startswith("42P16"):
            return []
        operator_support.run_statements(url, ["INSERT INTO entries VALUES (1, 2026, 'a'), (2, 2026, NULL)"])
        return upgrade_support.check_round_trip(cluster, ["SELECT account FROM entries ORDER BY account"])


support.run_reproduction(reproduce)
