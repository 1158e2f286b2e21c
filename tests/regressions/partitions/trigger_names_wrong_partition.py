"""In a row trigger that fires through a partitioned table, TG_RELID and TG_TABLE_SCHEMA are the parent's, but TG_TABLE_NAME is the partition's.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: F6, F8; docs/partitions.md: partitions inherit row triggers, and its differences do not list these variables
Expected: as in PostgreSQL, all three describe the partition that has the row, whichever table the statement names.
Got: an audit trigger stores the parent's OID, and public.entries_1, which does not exist. Written directly, the same partition gives other values.
  A trigger that runs EXECUTE format('... %I.%I', TG_TABLE_SCHEMA, TG_TABLE_NAME) fails with 42P01.
Cause: src/sql/catalog/triggers.cc:180 (MakeTriggerCall) computes only TG_RELNAME and TG_TABLE_NAME from the row.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE SCHEMA months;
CREATE TABLE entries (id int, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
CREATE TABLE months.entries_1 PARTITION OF entries FOR VALUES IN (1);
CREATE TABLE audit_log (id int PRIMARY KEY, relation_id oid, schema_name text, table_name text);
CREATE FUNCTION audit_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO audit_log VALUES (NEW.id, TG_RELID, TG_TABLE_SCHEMA, TG_TABLE_NAME); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION audit_change();
"""


def reproduce(is_control):
    return sql_support.check_cases(SCHEMA, [[
        (f"INSERT INTO {'months.entries_1' if is_control else 'entries'} VALUES (1, 1)", "INSERT 0 1"),
        ("SELECT relation_id::regclass, schema_name, table_name FROM audit_log", ["months.entries_1|months|entries_1"]),
    ]])


support.run_reproduction(reproduce)
