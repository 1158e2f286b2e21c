"""A restore refuses a new database that has an owner as "not empty", so a restored database never has its source's owner.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: O20; "To restore a further database, create it and give its URL to snapshard restore" (docs/applications.md)
Expected: the backup loads into the database of CREATE DATABASE shop OWNER application, whose owner can then create schemas as in the source.
Got: "the database is not empty: it has schemas, relations, settings or grants", with exit status 1. In a database without OWNER the restore succeeds,
  but the role gets 42501 for CREATE SCHEMA and ALTER DATABASE ... SET, and ALTER DATABASE ... OWNER TO gives 0A000.
Cause: the schema public of such a database belongs to its owner, so snapshard_backup_steps lists ALTER SCHEMA public OWNER TO (src/sql/dump/schema_dump.cc:67),
  which CheckDatabaseIsEmpty() (src/backup/restore.cc:91) takes for content.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support
import upgrade_support


def reproduce(is_control):
    owner = "snapshard" if is_control else "application"
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        def get_owner_url(database_name):
            url = upgrade_support.replace_database(cluster.urls[0], database_name)
            return url if is_control else upgrade_support.replace_role(url, owner)

        operator_support.run_statements(cluster.urls[0], [
            f"CREATE ROLE application LOGIN PASSWORD '{upgrade_support.PASSWORD}'",
            f"CREATE DATABASE shop OWNER {owner}",
            f"CREATE DATABASE restored_shop OWNER {owner}"])
        operator_support.run_statements(get_owner_url("shop"), ["CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)"])
        violations = []
        for subcommand, database_name in (("backup", "shop"), ("restore", "restored_shop")):
            result = upgrade_support.run_backup_tool(subcommand, cluster, database_name, cluster.directory.parent / "backup")
            if result.returncode != 0:
                violations.append(f"{subcommand} exited with {result.returncode}: {operator_support.get_last_line(result.stderr)}")
        actual = operator_support.fetch_outcome(get_owner_url("restored_shop"), "CREATE SCHEMA reports; TABLE orders")
        return violations + ([] if actual == [(1,)] else [f"the owner gets {actual}; expected [(1,)]"])


support.run_reproduction(reproduce)
