"""If a table that was created LIKE a partition is attached to another parent, its committed rows are purged about a second later.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: P1, F8, D10
Expected: as in PostgreSQL 15, the archive keeps the rows that were moved into it, and the attached table keeps its unique index.
Got: every row that commits in the new partition until the older snapshots have ended is deleted from all members, without an error or a
    finding of `cluster verify`. A secondary unique index is silently dropped. If the table has rows, ATTACH gives a false 23505.
Cause: src/sql/ddl/table_like.cc:59 copies each index with its `parent_id`, so the new table's indexes count as inherited (pg_inherits
    lists them). InheritIndexes() (partition_members.cc:202-207) removes those that the new parent lacks, and lists their storage as
    dropped. For a primary key that is the storage of the rows, which the table keeps using. The manager or DdlEditor should also refuse a
    change that drops storage which a definition still has. Stored catalogs can already have such indexes. Attaching to the original parent
    loses the rows too, if its primary key has been dropped and added since the LIKE.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, try_execute

SCHEMA = """CREATE TABLE payments (id int, year int, amount int, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
    CREATE UNIQUE INDEX ON payments (id, year, amount);
    CREATE TABLE payments_2025 PARTITION OF payments FOR VALUES IN (2025);
    INSERT INTO payments SELECT n, 2025, n FROM generate_series(1, 1000) n;
    CREATE TABLE archive (LIKE payments INCLUDING ALL) PARTITION BY LIST (year);
    CREATE TABLE refunds (LIKE payments) PARTITION BY LIST (year)"""


def reproduce(is_control):
    violations = []
    template = "payments" if is_control else "payments_2025"
    with open_sessions(1) as (_, connection):
        connection.execute(SCHEMA)
        execute_each(connection, "BEGIN", f"CREATE TABLE archive_2025 (LIKE {template} INCLUDING ALL)",
                     "ALTER TABLE archive ATTACH PARTITION archive_2025 FOR VALUES IN (2025)",
                     "WITH moved AS (DELETE FROM payments WHERE year = 2025 RETURNING *) INSERT INTO archive SELECT * FROM moved",
                     "COMMIT")
        query = "SELECT (SELECT count(*) FROM payments) + (SELECT count(*) FROM archive)"
        if support.wait_until(lambda: support.fetch_value(connection, query) != 1000, timeout_s=15):
            violations.append(f"payments and archive together have {support.fetch_value(connection, query)} of 1000 committed rows")

        execute_each(connection, f"CREATE TABLE archive_2024 (LIKE {template} INCLUDING ALL)", "INSERT INTO archive_2024 VALUES (1, 2024, 1)")
        if state := try_execute(connection, "ALTER TABLE archive ATTACH PARTITION archive_2024 FOR VALUES IN (2024)"):
            violations.append(f"attaching a table with one row gave {state}")

        execute_each(connection, f"CREATE TABLE refunds_2025 (LIKE {template} INCLUDING ALL)", "INSERT INTO refunds_2025 VALUES (1, 2025, 1)",
                     "ALTER TABLE refunds ATTACH PARTITION refunds_2025 FOR VALUES IN (2025)")
        if try_execute(connection, "INSERT INTO refunds VALUES (1, 2025, 1)") != "23505":
            violations.append("the attached table has lost its keys, and accepts a duplicate")
    return violations


support.run_reproduction(reproduce)
