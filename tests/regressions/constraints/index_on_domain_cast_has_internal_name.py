"""An unnamed index on a cast to a domain is named "users_domain cast_idx", so DROP INDEX with PostgreSQL's name fails.

Severity: promise
Trigger: plain use (--control casts to varchar). A regression for a domain without constraints: 0dd6aaf chooses PostgreSQL's name.
Promise: Q1, D13
Expected: users_email_idx, as in PostgreSQL 15.
Got: "users_domain cast_idx".
Cause: since 1f842e76 the key is a call of the internal function "domain cast", whose name GetKeyName (src/sql/ddl/constraints.cc:47) uses.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = "CREATE DOMAIN address AS text; CREATE TABLE users (id int PRIMARY KEY, email text)"


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[
        (f"CREATE INDEX ON users ((email::{'varchar' if is_control else 'address'}))", "CREATE INDEX"),
        ("SELECT indexname FROM pg_indexes WHERE tablename = 'users' ORDER BY 1", ["users_email_idx", "users_pkey"]),
        ("DROP INDEX users_email_idx", "DROP INDEX"),
        ("ALTER DOMAIN address SET NOT NULL", "ALTER DOMAIN"),
        (f"CREATE INDEX ON users ((email::{'varchar' if is_control else 'address'}))", "CREATE INDEX"),
        ("DROP INDEX users_email_idx", "DROP INDEX"),
    ]])


support.run_reproduction(reproduce)
