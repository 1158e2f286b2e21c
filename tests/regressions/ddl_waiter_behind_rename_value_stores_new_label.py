"""An INSERT that waits for ALTER TYPE ... RENAME VALUE runs under the new catalog, but stores another label than the one it names.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: D1, D4, D17
Expected: 40001, or one meaning of 'open' in the transaction: the row that it inserts as 'open' equals 'open'.
Got: the row is stored as 'legacy', and the same transaction finds no row with status = 'open'.
Cause: the literal is parsed before the wait and the snapshot is renewed after it. UpdateEnumParameters()
(src/coordinator/session/query/query_execution.cc:57-65) keeps the old rank and gives it the new label, instead of parsing again.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions() as (_, migration, writer):
        migration.execute("CREATE TYPE status AS ENUM ('open', 'pending'); CREATE TABLE payments (id int PRIMARY KEY, status status)")
        execute_each(migration, "BEGIN", "ALTER TYPE status RENAME VALUE 'open' TO 'legacy'", "ALTER TYPE status RENAME VALUE 'pending' TO 'open'")
        if is_control:
            migration.execute("COMMIT")
        insert = start_statements(writer, "BEGIN", "INSERT INTO payments VALUES (1, 'open')", delay_s=1)
        migration.execute("COMMIT")
        if insert.result(30):
            return []
        label, is_open = writer.execute("SELECT status::text, status = 'open' FROM payments").fetchone()
        return [] if is_open else [f"the transaction inserted 'open' and reads {label!r}"]


support.run_reproduction(reproduce)
