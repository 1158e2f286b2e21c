"""After a DROP COLUMN, ATTACH PARTITION moves a table's row policy to another column, so a tenant gets another's rows, or the coordinator crashes.

Open: see the known issues in README.md.
Severity: security
Trigger: plain use
Promise: F11
Expected: as in PostgreSQL, the policy still tests the column tenant.
Got: if the parent has the dropped column, the policy tests the preceding column, and alice reads and updates bob's row instead of her own.
  If the table has it, the position is out of range: alice's SELECT returns all rows, and her UPDATE crashes the coordinator.
  With three columns, a SELECT ended it with SIGABRT, and a query of snapshard_backup_steps with SIGSEGV.
Cause: RenumberColumns() in src/sql/ddl/partitions.cc:50 gives the table the parent's column positions, and renumbers its defaults, checks,
  foreign keys and indexes, but not its policies. ConformToParent() refuses triggers, views and sequences in that case, but not policies.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement


def reproduce(is_control):
    violations = []
    with open_sessions() as (_, administrator, tenant):
        administrator.execute("CREATE ROLE alice")
        tenant.execute("SET ROLE alice")
        for parent, altered_table in [("transfers", "transfers"), ("payments", "payments_1")]:
            partition = f"{parent}_1"
            for name, clause in [(parent, "PARTITION BY LIST (month)"), (partition, "")]:
                dropped_column = "note text," if name == altered_table and not is_control else ""
                execute_each(administrator, f"CREATE TABLE {name} (id int, {dropped_column} month int, payee text, tenant text) {clause}",
                             f"ALTER TABLE {name} DROP COLUMN IF EXISTS note")
            execute_each(administrator, f"INSERT INTO {partition} VALUES (1, 1, 'bob', 'alice'), (2, 1, 'alice', 'bob')",
                         f"ALTER TABLE {partition} ENABLE ROW LEVEL SECURITY", f"CREATE POLICY own_rows ON {partition} USING (tenant = current_user)",
                         f"GRANT SELECT, UPDATE ON {partition} TO alice", f"ALTER TABLE {parent} ATTACH PARTITION {partition} FOR VALUES IN (1)")
            for statement in (f"SELECT tenant FROM {partition}", f"UPDATE {partition} SET id = id + 10 RETURNING tenant"):
                if not tenant.closed and (result := execute_statement(tenant, statement)) != ["alice"]:
                    violations.append(f"as alice, {statement} gave {result}; expected ['alice']")
    return violations


support.run_reproduction(reproduce)
