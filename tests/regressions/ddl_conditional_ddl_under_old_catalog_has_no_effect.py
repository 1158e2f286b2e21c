"""CREATE UNIQUE INDEX IF NOT EXISTS commits without an index, if another transaction dropped that index after the snapshot.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: D4, D10, Q1
Expected: 40001 for the later of the two DDL transactions, or the index exists after its commit.
Got: both commit, and duplicate keys are accepted.
Cause: a statement that changes nothing in the snapshot's catalog has no affected table, so it takes no lock
(src/sql/ddl/ddl_steps.cc:74-80), and its commit is not validated (src/coordinator/session/state/transaction_block.cc:244).
SET NOT NULL (src/sql/ddl/table_alteration.cc:190) and the other callers of SkipOrFail() return in the same way.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, try_execute


def reproduce(is_control):
    with open_sessions() as (_, migration, other):
        statement = "CREATE UNIQUE INDEX IF NOT EXISTS reference_key ON payments (reference)"
        execute_each(other, "CREATE TABLE payments (id int PRIMARY KEY, reference int)", statement)
        execute_each(migration, "BEGIN", *([] if is_control else ["SELECT current_schema()"]))
        other.execute("DROP INDEX reference_key")
        if try_execute(migration, statement, "COMMIT") or try_execute(other, "INSERT INTO payments VALUES (1, 7), (2, 7)"):
            return []
        return ["CREATE UNIQUE INDEX IF NOT EXISTS committed, and two rows with reference 7 were accepted"]


support.run_reproduction(reproduce)
