"""After a transaction has rewritten a table, its upsert reads and overwrites a row that was committed after its snapshot.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: P3, P2
Expected: 40001, as for an UPDATE; the concurrent deposit of 50 stays.
Got: both transactions commit, and the balance is 110: the deposit is lost.
Cause: the rewrite copies the latest rows as the transaction's own writes (src/sql/ddl/ddl_steps.cc:87), so they show no conflict.
src/coordinator/transaction/commit_request.cc:27 makes up for that only for kRead, and src/sql/planner/modification_nodes.cc:322
records ON CONFLICT as kWrite alone.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, try_execute


def reproduce(is_control):
    with open_sessions() as (_, migration, writer):
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);"
                       "CREATE TABLE entries (amount int); INSERT INTO entries VALUES (100), (10)")
        migration.execute("BEGIN")
        total = support.fetch_value(migration, "SELECT sum(amount) FROM entries")
        writer.execute("INSERT INTO entries VALUES (50); UPDATE accounts SET balance = balance + 50")
        rewrite = [] if is_control else ["ALTER TABLE accounts ALTER balance TYPE numeric"]
        upsert = f"INSERT INTO accounts VALUES (1, {total}) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance"
        if try_execute(migration, *rewrite, upsert, "COMMIT"):
            return []
        return [f"two concurrent writers of one row committed; balance is {support.fetch_value(writer, 'SELECT balance FROM accounts')}"]


support.run_reproduction(reproduce)
