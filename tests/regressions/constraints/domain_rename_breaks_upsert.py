"""After ALTER DOMAIN ... RENAME, ON CONFLICT no longer finds a unique index on a cast to that domain.

Severity: promise
Trigger: plain use (--control does not rename).
Promise: Q6, D17
Expected: INSERT 0 0, as in PostgreSQL 15.
Got: 42P10.
Cause: AddDomainChecks (src/sql/catalog/user_types.cc) puts the domain's name into each check as a constant. A rename leaves the old name in the
index, so InferArbiters finds its key different from the statement's. 1f842e76 updates the checks only for the other forms of ALTER DOMAIN.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE DOMAIN address AS text CHECK (VALUE LIKE '%@%');
CREATE TABLE users (id int PRIMARY KEY, email text);
CREATE UNIQUE INDEX users_email ON users ((email::address));
INSERT INTO users VALUES (1, 'a@b');
"""


def reproduce(is_control):
    name, renaming = ("address", "") if is_control else ("mailbox", "ALTER DOMAIN address RENAME TO mailbox")
    return sql_support.check_cases(SETUP + renaming, [[
        (f"INSERT INTO users VALUES (2, 'a@b') ON CONFLICT ((email::{name})) DO NOTHING", "INSERT 0 0"),
        (f"ALTER DOMAIN {name} {'DROP' if is_control else 'SET'} NOT NULL", "ALTER DOMAIN"),
        (f"INSERT INTO users VALUES (2, 'a@b') ON CONFLICT ((email::{name})) DO UPDATE SET id = 3", "INSERT 0 1"),
    ]])


support.run_reproduction(reproduce)
