"""pg_restore --jobs of a pg_dump fires the tables' triggers on the restored rows, which changes them, and exits with 0.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: F7, "Backups and pg_dump include triggers, and a restore does not fire them" (docs/triggers.md); C3
Expected: the target has the dumped rows, as it has with a dump of the same tables from PostgreSQL.
Got: in Snapshard and in PostgreSQL, some tables get the time of the restore as posted_at, and audit has their rows twice. In Snapshard, a job can
  also fail with 40001, which leaves its table empty.
Cause: WriteDependencies() (src/sql/system_catalog/dependency_tables.cc:56, AddTableMembers) has no row for pg_trigger, so the archive's TRIGGER entries
  depend neither on their table nor on its data (see `pg_restore --list --verbose`), and a free job creates them before the COPY.
  pg_policy, pg_event_trigger and pg_publication_rel have no row either, so ALTER PUBLICATION ... ADD TABLE can fail with "publication does not exist".
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operations_support
import operator_support
import support
import upgrade_support

TABLE_NAMES = ["deposits", "payments", "refunds"]
ATTEMPT_COUNT = 10  # Each has a race for each table, which the trigger wins in about half of the cases.
QUERIES = [f"SELECT count(*), max(posted_at)::date::text FROM {name}" for name in TABLE_NAMES] + ["SELECT count(*) FROM audit"]


def find_changed_rows(server_url, dump_file, job_count, expected_results):
    for attempt in range(ATTEMPT_COUNT):
        operator_support.run_statements(server_url, [f"CREATE DATABASE target{attempt}"])
        url = server_url.replace("/postgres?", f"/target{attempt}?") if "?" in server_url else upgrade_support.replace_database(server_url, f"target{attempt}")
        result = operator_support.run_program("pg_restore", "--no-owner", "--jobs", job_count, "--dbname", url, dump_file, check=False)
        differences = [f"pg_restore exited with {result.returncode}, and {query} returns {actual}; expected {expected}"
                       for query, expected in zip(QUERIES, expected_results) if (actual := operator_support.fetch_outcome(url, query)) != expected]
        if differences:
            return differences
    return []


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as postgresql_url):
        url, dump_file = cluster.urls[0], cluster.directory.parent / "dump"
        operator_support.run_statements(url, [
            "CREATE TABLE audit (table_name text, id int)",
            "CREATE FUNCTION record_insertion() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN"
            " NEW.posted_at := now(); INSERT INTO public.audit VALUES (TG_TABLE_NAME, NEW.id); RETURN NEW; END $$"])
        for name in TABLE_NAMES:
            operator_support.run_statements(url, [
                f"CREATE TABLE {name} (id int PRIMARY KEY, posted_at timestamptz)",
                f"CREATE TRIGGER record_insertion BEFORE INSERT ON {name} FOR EACH ROW EXECUTE FUNCTION record_insertion()",
                f"INSERT INTO {name} (id) SELECT generate_series(1, 100)",
                f"UPDATE {name} SET posted_at = '2020-01-01 12:00Z'"])
        expected_results = [operator_support.fetch_outcome(url, query) for query in QUERIES]
        operator_support.run_program("pg_dump", "--format=custom", "--file", dump_file, url)
        return [f"{name}: {difference}" for name, server_url in (("Snapshard", url), ("PostgreSQL", postgresql_url))
                for difference in find_changed_rows(server_url, dump_file, 1 if is_control else 8, expected_results)]


support.run_reproduction(reproduce)
