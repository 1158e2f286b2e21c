"""A cast to a domain in a default keeps the domain's old constraints, so a value that the domain forbids is stored.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: D17, D12, Q1
Expected: 23514 from the INSERT, as in PostgreSQL, or a refusal of the DDL.
Got: the INSERT stores 5, although SELECT 5::amount fails with 23514.
Cause: the binder expands the cast into the domain's current checks, and the table stores that expansion.
src/sql/ddl/domains.cc:69-75 and 88-102 renew only the checks of columns whose type is the domain.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, try_execute


def reproduce(is_control):
    with open_sessions(1) as (_, connection):
        connection.execute("CREATE DOMAIN amount AS int CHECK (VALUE > 0)")
        statements = ["CREATE TABLE fees (id int PRIMARY KEY, fee int DEFAULT 5::amount)", "ALTER DOMAIN amount ADD CHECK (VALUE >= 10)"]
        if try_execute(connection, *(reversed(statements) if is_control else statements), "INSERT INTO fees VALUES (1)"):
            return []
        return [f"the default 5::amount was stored, while SELECT 5::amount gives {try_execute(connection, 'SELECT 5::amount')}"]


support.run_reproduction(reproduce)
