"""ON CONFLICT matches no unique index whose key or predicate has a timestamptz literal without an
offset, such as coalesce(deleted_at, '1970-01-01').

Severity: promise
Trigger: plain use
Promise: Q1, Q6
Expected: An upsert that repeats the index's text in the same session succeeds, as in PostgreSQL.
Got: 42P10.
Cause: CREATE INDEX stores the literal as a constant, but in a query
    src/sql/expression/coercion.cc:151 keeps it as a cast of text.
    src/sql/binder/bind_insert.cc:264-268 compares the two expressions structurally.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SETUP = "CREATE TABLE users (id int PRIMARY KEY, email text, deleted_at timestamptz)"


def reproduce(is_control):
    literal = "'1970-01-01 00:00+00'" if is_control else "'1970-01-01'"
    targets = [f"(email, coalesce(deleted_at, {literal}))", f"(email) WHERE deleted_at > {literal}"]
    return sql_support.check_cases(SETUP, [[
        (f"CREATE UNIQUE INDEX ON users {target}", "CREATE INDEX"),
        (f"INSERT INTO users VALUES ({index}) ON CONFLICT {target} DO NOTHING", "INSERT 0 1"),
    ] for index, target in enumerate(targets)])


support.run_reproduction(reproduce)
