"""After a backup and a restore that both exit with 0, a generated column, an index or a check that calls a function has another meaning.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: O17, O19; "DDL refuses expressions that a restore could not create" (docs/operations.md)
Expected: the restored table computes and enforces what its source does. Both databases have the same stored TimeZone, DateStyle and search_path.
Got: the generated column stores another value for the same input, and the unique index accepts a duplicate. If the function's body names a type
  outside public, or an enum label that was renamed, each backup exits with 1, and the restore omits the constraint or the generation expression.
Cause: InlineRoutineCall() (src/sql/binder/inline_routine.cc:46) binds the body once, under the settings of the DDL's session, and stores the result.
  A dump prints only the call, so the restore binds the body again under UTC, MDY and the default search_path (src/backup/client.cc:30), before it
  applies the stored settings. pg_restore does the same with an empty search_path. PostgreSQL evaluates the body under the writer's settings.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support

SETTINGS = ["ALTER DATABASE snapshard SET timezone = 'Asia/Tokyo'", "ALTER DATABASE snapshard SET datestyle = 'ISO, DMY'"]
QUERIES = [
    "INSERT INTO payments VALUES (2, 'b', '2026-12-31 20:00Z', '2027-01-15') RETURNING is_new_year, is_overdue",
    "INSERT INTO payments VALUES (3, 'a', '2026-12-31 21:00Z', '2027-01-15') RETURNING id"]


def reproduce(is_control):
    year_start, due_date = ("2027-01-01+09", "2027-02-01") if is_control else ("2027-01-01", "01/02/2027")
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target):
        operator_support.run_statements(source.urls[0], SETTINGS)
        operator_support.run_statements(source.urls[0], [
            f"CREATE FUNCTION is_in_2027(instant timestamptz) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT instant >= '{year_start}' $$",
            f"CREATE FUNCTION is_late(paid_on date) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT paid_on >= '{due_date}' $$",
            "CREATE TABLE payments (id int PRIMARY KEY, reference text, posted_at timestamptz, paid_on date,"
            " is_new_year bool GENERATED ALWAYS AS (is_in_2027(posted_at)) STORED, is_overdue bool GENERATED ALWAYS AS (is_late(paid_on)) STORED)",
            "CREATE UNIQUE INDEX ON payments (reference) WHERE NOT is_late(paid_on)",
            "INSERT INTO payments VALUES (1, 'a', '2026-12-31 20:00Z', '2027-01-15')"])
        directory = source.directory.parent / "backup"
        violations = []
        for subcommand, cluster in (("backup", source), ("restore", target)):
            result = operator_support.run_backup_tool(subcommand, cluster, directory)
            if result.returncode != 0:
                violations.append(f"{subcommand} exited with {result.returncode}: {operator_support.get_last_line(result.stderr)}")
        for query in QUERIES:
            expected, actual = (operator_support.fetch_outcome(cluster.urls[0], query) for cluster in (source, target))
            if actual != expected:
                violations.append(f"after the restore, {query} returns {actual}; expected {expected}")

        operator_support.run_statements(source.urls[0], [
            "CREATE SCHEMA ledger",
            "SET search_path = ledger",
            "CREATE TYPE state AS ENUM ('open', 'closed')",
            "CREATE FUNCTION is_open(value state) RETURNS bool IMMUTABLE LANGUAGE sql"
            f" AS $$ SELECT value = 'open'::{'ledger.state' if is_control else 'state'} $$",
            "CREATE TABLE batches (id int PRIMARY KEY, owner_id int, status state)",
            "CREATE UNIQUE INDEX ON batches (owner_id) WHERE is_open(status)"])
        result = operator_support.run_backup_tool("backup", source, source.directory.parent / "second_backup")
        if result.returncode != 0:
            violations.append(f"the second backup exited with {result.returncode}: {[line for line in result.stderr.splitlines() if 'would fail' in line]}")
        return violations


support.run_reproduction(reproduce)
