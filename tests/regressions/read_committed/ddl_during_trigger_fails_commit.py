"""At READ COMMITTED, COMMIT gives 40001 if DDL on a table commits during the last statement, whose trigger then writes that table.

Severity: promise
Trigger: plain use
Promise: I4
Expected: as in PostgreSQL, the trigger writes under the new definition, and the transaction commits.
Got: "could not serialize access due to a concurrent schema change" at COMMIT.
Cause: the commit's base_version was that of the calling statement's snapshot, which precedes the catalog of the trigger's query.
Repeats: 3 of 3 runs.
"""

from concurrent.futures import ThreadPoolExecutor

import isolation_support
import sql_support
import support

SCHEMA = """
CREATE TABLE payments (id int PRIMARY KEY);
CREATE TABLE audit_entries (id int PRIMARY KEY, amount int);
CREATE FUNCTION add_audit_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(1);
    INSERT INTO audit_entries (id, amount) VALUES (NEW.id, NEW.id);
    RETURN NULL;
END $$;
CREATE TRIGGER add_audit_entry AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION add_audit_entry();
"""
DDL_STATEMENTS = [
    "TRUNCATE audit_entries",
    "CREATE INDEX ON audit_entries (amount)",
    "ALTER TABLE audit_entries ADD note text DEFAULT ''",
    "ALTER TABLE audit_entries ALTER amount TYPE bigint",
]
WAITER_COUNT_QUERY = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        holder, writer = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(2))
        holder.execute(SCHEMA)
        for key, ddl in enumerate(DDL_STATEMENTS):
            holder.execute("SELECT pg_advisory_lock(1)")
            if is_control:
                holder.execute(ddl)
            writer.execute("BEGIN")
            insertion = executor.submit(sql_support.execute_statement, writer, f"INSERT INTO payments VALUES ({key})")
            assert support.wait_until(lambda: support.fetch_value(holder, WAITER_COUNT_QUERY) == 1)
            if not is_control:
                holder.execute(ddl)
            holder.execute("SELECT pg_advisory_unlock(1)")
            actual = [insertion.result(30), sql_support.execute_statement(writer, "COMMIT"),
                      support.fetch_value(holder, f"SELECT count(*) FROM audit_entries WHERE amount = {key}")]
            if actual != ["INSERT 0 1", "COMMIT", 1]:
                violations.append(f"beside {ddl}, the INSERT, the COMMIT and the entry count are {actual}")
    return violations


support.run_reproduction(reproduce)
