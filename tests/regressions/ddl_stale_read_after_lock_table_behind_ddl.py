"""A LOCK TABLE that waited for a TRUNCATE is followed by a read of the truncated rows, so a payment is settled twice.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: G28
Expected: the read after LOCK TABLE sees the empty table or gets 40001; `settled` has 1 row.
Got: it sees the truncated row, the transaction commits, and `settled` has 2 rows.
Cause: src/manager/global_lock_table.cc:194-199 reports only releases with protects_all_reads and the table's last use. DDL locks
lack that flag (src/sql/ddl/ddl_steps.cc:57), and a changed definition is not a use (src/manager/catalog_state.cc:48).
src/coordinator/transaction/transaction_locks.cc:48 checks the definition only for writes and row locks.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions() as (_, first, second):
        first.execute("CREATE TABLE pending (id int PRIMARY KEY, amount int); CREATE TABLE settled (id int, amount int);"
                      "INSERT INTO pending VALUES (1, 100)")
        settle = "INSERT INTO settled SELECT * FROM pending"
        execute_each(second, "BEGIN", "SELECT count(*) FROM settled")
        execute_each(first, "BEGIN", settle, "DELETE FROM pending" if is_control else "TRUNCATE pending")
        waiter = start_statements(second, "LOCK TABLE pending", settle, "COMMIT")
        first.execute("COMMIT")
        print("SQLSTATE of the waiter:", waiter.result(30))
        row_count = support.fetch_value(first, "SELECT count(*) FROM settled")
        return [] if row_count == 1 else [f"settled has {row_count} rows, expected 1"]


support.run_reproduction(reproduce)
