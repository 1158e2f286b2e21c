"""Each backup exits with 1 if an index of a materialized view calls a user-defined function, and the restore omits that index.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: O17; "DDL refuses expressions that a restore could not create" (docs/operations.md)
Expected: the index is restored, as the same index of a table is.
Got: "a restore would fail at CREATE UNIQUE INDEX ...: function public.normalize_email(text) does not exist".
Cause: AddRelations() (src/sql/dump/schema_dump.cc:94) skips materialized views before it dumps the functions of ListUsedTypeIds(), and AddView() follows only the
  dependencies of the query, so the index precedes its function. AddView() also discards DumpTable()'s violation queries, so such indexes are never checked.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target):
        operator_support.run_statements(source.urls[0], [
            "CREATE FUNCTION normalize_email(email text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT lower(trim(email)) $$",
            "CREATE TABLE users (id int PRIMARY KEY, email text)",
            "INSERT INTO users VALUES (1, 'Ann@example.com')",
            "CREATE MATERIALIZED VIEW contacts AS SELECT id, email FROM users",
            f"CREATE UNIQUE INDEX by_email ON {'users' if is_control else 'contacts'} (normalize_email(email))"])
        violations = []
        for subcommand, cluster in (("backup", source), ("restore", target)):
            result = operator_support.run_backup_tool(subcommand, cluster, source.directory.parent / "backup")
            if result.returncode != 0:
                violations.append(f"{subcommand} exited with {result.returncode}: {[line for line in result.stderr.splitlines() if 'by_email' in line]}")
        actual = operator_support.fetch_outcome(target.urls[0], "SELECT 'by_email'::regclass::text")
        return violations + ([] if actual == [("by_email",)] else [f"the target lacks the index: {actual}"])


support.run_reproduction(reproduce)
