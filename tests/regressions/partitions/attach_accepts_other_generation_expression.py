"""ATTACH PARTITION accepts another generation expression, so a column's value depends on the table that was named, and a dump changes it.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: Q1, PostgreSQL's SQLSTATE; C3
Expected: 42804, "column fee in child table has a conflicting generation expression", as in PostgreSQL 15.
Got: one partition stores 2 for a row through the parent and 3 for an equal row that names it. A pg_dump loads into Snapshard with 3 for both,
  and PostgreSQL refuses its ATTACH PARTITION.
Cause: MatchColumns() (src/sql/ddl/partitions.cc:39) compares only is_generated.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        columns = "id int, year int, amount int, fee int GENERATED ALWAYS AS (amount * {} / 100) STORED"
        operator_support.run_statements(url, [
            f"CREATE TABLE payments ({columns.format(2)}) PARTITION BY LIST (year)",
            f"CREATE TABLE payments_2026 ({columns.format(2 if is_control else 3)})"])
        if str(operator_support.fetch_outcome(url, "ALTER TABLE payments ATTACH PARTITION payments_2026 FOR VALUES IN (2026)")).startswith("42804"):
            return []
        operator_support.run_statements(url, ["INSERT INTO payments VALUES (1, 2026, 100)", "INSERT INTO payments_2026 VALUES (2, 2026, 100)"])
        fees = operator_support.fetch_outcome(url, "SELECT DISTINCT fee FROM payments_2026")
        return [] if len(fees) == 1 else [f"equal amounts in one partition have the fees {fees}; expected one value, or 42804"]


support.run_reproduction(reproduce)
