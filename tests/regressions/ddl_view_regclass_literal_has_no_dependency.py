"""A sequence that a view names in nextval('...') can be dropped, and the view then draws from the next sequence of that name.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, D19 (docs/sql.md lists the missing dependency as a difference)
Expected: DROP SEQUENCE fails with 2BP01, as in PostgreSQL.
Got: it succeeds; the view fails with 42P01, and returns 1 a second time once the name exists again.
Cause: src/sql/ddl/objects.cc:106-113 keeps the literal only in the view's text, so ListDependentViews()
(src/sql/ddl/removal.cc:228) does not find the view.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, try_execute


def reproduce(is_control):
    with open_sessions(1) as (_, connection):
        connection.execute("CREATE SEQUENCE tickets")
        connection.execute("CREATE TABLE next_ticket (id bigint DEFAULT nextval('tickets'))" if is_control
                           else "CREATE VIEW next_ticket AS SELECT nextval('tickets')")
        first_rows = connection.execute("TABLE next_ticket").fetchall()
        if try_execute(connection, "DROP SEQUENCE tickets"):
            return []
        sqlstate = try_execute(connection, "TABLE next_ticket")
        connection.execute("CREATE SEQUENCE tickets")
        return [f"DROP SEQUENCE succeeded; the view gave {first_rows}, {sqlstate}, {connection.execute('TABLE next_ticket').fetchall()}"]


support.run_reproduction(reproduce)
