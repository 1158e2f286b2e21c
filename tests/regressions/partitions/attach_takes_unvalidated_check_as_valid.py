"""ATTACH PARTITION marks a NOT VALID check as valid without reading the rows. The table then violates it, and its backup, which exits with 0, cannot be restored.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare use
Promise: Q1; O19; a valid check holds for every row
Expected: 42P17, "constraint conflicts with NOT VALID constraint on child table", as in PostgreSQL, or 23514.
Got: the partition is attached, pg_constraint shows every check as validated, and the parent returns the negative amount. The restore stops at that row.
Cause: ConformToParent() (src/sql/ddl/partitions.cc:176) requires only a check of the same name, and InheritMembers() (src/sql/ddl/partition_members.cc:23)
  replaces it by a copy of the parent's, with the parent's state. AttachPartition() validates indexes and foreign keys, but no check.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support
import upgrade_support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        operator_support.run_statements(url, [
            "CREATE TABLE payments (id int, year int, amount int CONSTRAINT is_positive CHECK (amount > 0)) PARTITION BY LIST (year)",
            "CREATE TABLE old_payments (id int, year int, amount int)",
            f"INSERT INTO old_payments VALUES (1, 2026, 5), (2, 2026, {5 if is_control else -5})",
            "ALTER TABLE old_payments ADD CONSTRAINT is_positive CHECK (amount > 0) NOT VALID"])
        if str(operator_support.fetch_outcome(url, "ALTER TABLE payments ATTACH PARTITION old_payments FOR VALUES IN (2026)")).startswith(("42P17", "23514")):
            return []
        rows = operator_support.fetch_outcome(
            url, "SELECT id, amount FROM payments WHERE amount <= 0 AND (SELECT bool_and(convalidated) FROM pg_constraint WHERE conname = 'is_positive')")
        return [f"the row {row} violates the validated check" for row in rows] + upgrade_support.check_round_trip(cluster, ["SELECT id FROM payments ORDER BY id"])


support.run_reproduction(reproduce)
