"""pg_restore --jobs fails with 40001, and leaves tables without their rows.

Severity: promise
Trigger: plain use
Promise: C3 (docs/clients.md excludes --jobs)
Expected: every table is restored, as on PostgreSQL.
Got: "could not serialize access due to a concurrent schema change", and exit status 1.
Cause: each job truncates and loads a table in one transaction, and CatalogState::Validate() rejects
  a commit with DDL after any other DDL.
"""

import operator_support
import support

TABLE_COUNT = 8
ROW_COUNT = 20000


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url, dump_file = cluster.urls[0], cluster.directory.parent / "dump"
        operator_support.run_statements(url, ["CREATE SCHEMA s"] + [
            f"CREATE TABLE s.t{index} (id serial PRIMARY KEY, parent_id int UNIQUE REFERENCES s.t{index // 2});"
            f"INSERT INTO s.t{index} (parent_id) SELECT generate_series(1, {ROW_COUNT})" for index in range(TABLE_COUNT)])
        operator_support.run_program("pg_dump", "--format=custom", "--file", dump_file, url)
        operator_support.run_statements(url, ["DROP SCHEMA s CASCADE"])
        result = operator_support.run_program(
            "pg_restore", "--jobs", 1 if is_control else 4, "--dbname", url, dump_file, check=False)
        if result.returncode != 0:
            return result.stderr.splitlines()[:1]
        return [f"table t{index} lacks rows" for index in range(TABLE_COUNT)
                if operator_support.fetch_outcome(url, f"SELECT count(*) FROM s.t{index}") != [(ROW_COUNT,)]]


support.run_reproduction(reproduce)
