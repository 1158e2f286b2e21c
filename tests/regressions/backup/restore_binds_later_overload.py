"""A restore that exits with 0 binds a check, a default or a view to an overload that was created after it, so they change their meaning.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: D19, a view keeps its meaning after a dump; C3; O17
Expected: each call keeps its function. PostgreSQL dumps the casts that select it, as in length((code)::text) and fee((amount)::cents).
Got: after `snapshard restore`, a check on the built-in length() calls public.length(varchar), and accepts another set of rows. After pg_dump into Snapshard,
  a view and a default that called fee(cents) call fee(bigint).
Cause: FormatStoredExpression() (src/sql/catalog/format.cc) and the formatter of views omit a call's conversions that need no function: varchar to text,
  and a base type to a domain. The restore also has public in its search_path (src/backup/client.cc:33), and creates checks and defaults after all functions.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operations_support
import operator_support
import support
import upgrade_support

QUERIES = ["TABLE fees", "INSERT INTO payments (id, code) VALUES (2, ' a ') RETURNING default_fee"]


def reproduce(is_control):
    suffix = "_other" if is_control else ""
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url, directory = cluster.urls[0], cluster.directory.parent / "backup"
        operator_support.run_statements(url, [
            "CREATE DATABASE restored", "CREATE DATABASE dumped",
            "CREATE DOMAIN cents AS bigint",
            "CREATE FUNCTION fee(amount cents) RETURNS bigint LANGUAGE sql AS $$ SELECT amount / 100 $$",
            "CREATE TABLE payments (id int PRIMARY KEY, amount cents, code varchar(9) CHECK (length(code) = 3), default_fee bigint DEFAULT fee(500))",
            "INSERT INTO payments VALUES (1, 1000, 'abc')",
            "CREATE VIEW fees AS SELECT fee(amount) FROM payments",
            f"CREATE FUNCTION fee{suffix}(units bigint) RETURNS bigint LANGUAGE sql AS $$ SELECT units $$",
            f"CREATE FUNCTION length{suffix}(value varchar) RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT char_length(trim(value)) $$"])
        violations = operations_support.load_dump(url, upgrade_support.replace_database(url, "dumped"))
        for subcommand, database_name in (("backup", "snapshard"), ("restore", "restored")):
            if (result := upgrade_support.run_backup_tool(subcommand, cluster, database_name, directory)).returncode != 0:
                violations.append(f"{subcommand} exited with {result.returncode}: {operator_support.get_last_line(result.stderr)}")
        for query in QUERIES:
            expected = operator_support.fetch_outcome(url, query)
            violations += [f"in the {name} database, {query} returns {actual}; expected {expected}" for name in ("restored", "dumped")
                           if (actual := operator_support.fetch_outcome(upgrade_support.replace_database(url, name), query)) != expected]
        return violations


support.run_reproduction(reproduce)
