"""A restore that exits with 0 binds a row policy and a trigger's WHEN to a later overload, so both change their meaning.

Severity: wrong
Trigger: rare use
Promise: src/sql/ddl/README.md, "A stored expression can be restored from its printed text"
Expected: the restored database gives the results of the source.
Got: the role reads 2 rows instead of 1, and the audit trigger no longer fires.
Cause: that of restore_binds_later_overload.py: FormatStoredExpression() (src/sql/catalog/format.cc:76) omits the conversion
  of a built-in's varchar argument to text. Creating checks and defaults before later functions would not fix these two, which follow the data.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
import upgrade_support

SCHEMA = """
CREATE ROLE north;
CREATE TABLE accounts (id int PRIMARY KEY, tenant varchar(9), is_marked boolean);
INSERT INTO accounts VALUES (1, 'North', false), (2, ' North', false);
ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON accounts USING (lower(tenant) = 'north');
GRANT SELECT ON accounts TO north;
CREATE FUNCTION mark_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.is_marked = true; RETURN NEW; END $$;
CREATE TRIGGER audit BEFORE UPDATE ON accounts FOR EACH ROW WHEN (lower(NEW.tenant) <> 'north') EXECUTE FUNCTION mark_row();
CREATE FUNCTION lower{suffix}(value varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT lower(trim(value)) $$;
"""


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA.format(suffix="_other" if is_control else ""))
        connection.execute("CREATE DATABASE restored")
        for subcommand, database_name in (("backup", "snapshard"), ("restore", "restored")):
            upgrade_support.run_backup_tool(subcommand, cluster, database_name, cluster.directory.parent / "backup").check_returncode()
        restored = support.connect(upgrade_support.replace_database(cluster.urls[0], "restored"))
        is_marked = support.fetch_value(restored, "UPDATE accounts SET tenant = tenant WHERE id = 2 RETURNING is_marked")
        restored.execute("SET ROLE north")
        row_count = support.fetch_value(restored, "SELECT count(*) FROM accounts")
    violations = [] if is_marked else ["the restored trigger did not fire"]
    return violations + ([] if row_count == 1 else [f"the restored policy accepts {row_count} rows, expected 1"])


support.run_reproduction(reproduce)
