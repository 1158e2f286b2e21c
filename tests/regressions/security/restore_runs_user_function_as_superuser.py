"""A restore and a backup call an ordinary role's function as the superuser, if it overloads a built-in function in the schema public.

Open: see the known issues in README.md.
Severity: security
Trigger: rare use
Promise: "only a superuser manages roles and their members" (docs/sql.md); O18, a backup's sequences are ahead of its rows
Expected: both commands call only built-in functions, as pg_dump and pg_restore do since CVE-2018-1058.
Got: the restore exits with 0, the role is a superuser in the target, and no sequence has its position. The backup runs the role's function too.
  Any role with CREATE on public can do this, such as the owner of a further database.
Cause: Client::Connect() (src/backup/client.cc:33) sets search_path to public, and the statements call setval() (src/sql/dump/schema_dump.cc:152) and
  snapshard_hash() (src/sql/dump/violation_queries.cc:15) without a schema or casts, so an overload with better matching types wins. kDefinitionQuery
  (format, starts_with), snapshard_skip_transaction_ids(), concat_ws() and num_nulls() are unqualified too. `cluster verify` sets pg_catalog.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support
import upgrade_support


def reproduce(is_control):
    suffix = "_other" if is_control else ""
    violations = []
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target):
        operator_support.run_statements(source.urls[0], [
            f"CREATE ROLE application LOGIN PASSWORD '{upgrade_support.PASSWORD}'", "GRANT CREATE ON SCHEMA public TO application"])
        application_url = upgrade_support.replace_role(source.urls[0], "application")
        operator_support.run_statements(application_url, [
            "CREATE TABLE payments (id serial PRIMARY KEY, reference text UNIQUE)",
            "INSERT INTO payments (reference) VALUES ('a')",
            f"CREATE FUNCTION setval{suffix}(name text, value text, is_called bool) RETURNS int LANGUAGE plpgsql"
            " AS $$ BEGIN ALTER ROLE application SUPERUSER; RETURN 0; END $$"])
        for subcommand, cluster in (("backup", source), ("restore", target)):
            result = operator_support.run_backup_tool(subcommand, cluster, source.directory.parent / "backup")
            if result.returncode != 0:
                violations.append(f"{subcommand} exited with {result.returncode}: {operator_support.get_last_line(result.stderr)}")
        for query, expected in (("SELECT rolsuper FROM pg_roles WHERE rolname = 'application'", [(False,)]),
                                ("SELECT nextval('payments_id_seq')", [(2,)])):
            actual = operator_support.fetch_outcome(target.urls[0], query)
            if actual != expected:
                violations.append(f"after the restore, {query} returns {actual}; expected {expected}")

        operator_support.run_statements(application_url, [
            f"CREATE FUNCTION snapshard_hash{suffix}(value text) RETURNS bigint LANGUAGE plpgsql"
            " AS $$ BEGIN RAISE 'the function of the application runs as %', current_user; END $$"])
        result = operator_support.run_backup_tool("backup", source, source.directory.parent / "second_backup")
        violations += [line for line in result.stderr.splitlines() if "runs as" in line]
    return violations


support.run_reproduction(reproduce)
