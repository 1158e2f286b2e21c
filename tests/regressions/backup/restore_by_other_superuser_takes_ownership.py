"""A restore by another superuser than `snapshard` gives that role the administrator's objects and stored settings, and exits with 0.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: "with a superuser's URLs" (docs/operations.md); "Roles and cluster-wide settings that exist stay unchanged" (docs/applications.md)
Expected: the owners of the source, as with pg_restore, and an unchanged restoring role.
Got: the table and the SECURITY DEFINER function belong to the restoring role, so the function's current_user changes. In every database, that role now
  logs in with the administrator's stored setting.
Cause: the dump assumes that the administrator runs it. AddAttributes() (src/sql/dump/schema_dump.cc:250) omits its ownership, and FormatGrantee(), AddPolicy()
  and DumpStoredSettings() (src/sql/catalog/stored_settings.cc:71) name it CURRENT_USER. The restore does not check its own role.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support
import upgrade_support

QUERY = "SELECT tableowner, get_definer() FROM pg_tables WHERE tablename = 'accounts'"


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          support.start_cluster(group_count=1, coordinator_count=1, port_offset=50) as target):
        directory = source.directory.parent / "backup"
        operator_support.run_statements(source.urls[0], [
            "CREATE TABLE accounts (id int PRIMARY KEY)",
            "CREATE FUNCTION get_definer() RETURNS text SECURITY DEFINER LANGUAGE sql AS $$ SELECT current_user::text $$",
            "ALTER ROLE snapshard SET timezone = 'Asia/Tokyo'"])
        assert operator_support.run_backup_tool("backup", source, directory).returncode == 0
        operator_support.run_statements(target.urls[0], ["CREATE DATABASE restored", f"CREATE ROLE ann SUPERUSER LOGIN PASSWORD '{upgrade_support.PASSWORD}'"])
        restored_url = upgrade_support.replace_database(target.urls[0], "restored")
        result = operator_support.run_program(
            target.binary, "restore", "--url", restored_url if is_control else upgrade_support.replace_role(restored_url, "ann"), directory, check=False)
        if result.returncode != 0:
            return []  # A refusal is a right result too.
        checks = [(restored_url, QUERY, [("snapshard", "snapshard")]), (upgrade_support.replace_role(target.urls[0], "ann"), "SHOW timezone", [("UTC",)])]
        return [f"{query} returns {actual}; expected {expected}" for url, query, expected in checks
                if (actual := operator_support.fetch_outcome(url, query)) != expected]


support.run_reproduction(reproduce)
