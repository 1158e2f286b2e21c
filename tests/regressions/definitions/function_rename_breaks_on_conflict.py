"""After ALTER FUNCTION ... RENAME, ON CONFLICT no longer finds a unique index that calls the function, until the table is restored.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: Q1
Expected: the upsert with the new name infers the index, as in PostgreSQL and in a restored copy.
Got: 42P10, "there is no unique or exclusion constraint matching the ON CONFLICT specification".
Cause: a guess: the index's stored call (MakeInlinedCall(), src/sql/catalog/routine_calls.cc) has the function's former name, which the comparison of expressions includes.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        name = "normalize_email" if is_control else "normalize_address"
        operator_support.run_statements(cluster.urls[0], [
            f"CREATE FUNCTION {name}(email text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT lower(email) $$",
            "CREATE TABLE users (id int PRIMARY KEY, email text)",
            f"CREATE UNIQUE INDEX ON users ({name}(email))",
            "INSERT INTO users VALUES (1, 'Ann')",
            *([] if is_control else [f"ALTER FUNCTION {name} RENAME TO normalize_email"])])
        actual = operator_support.fetch_outcome(
            cluster.urls[0], "INSERT INTO users VALUES (2, 'ann') ON CONFLICT (normalize_email(email)) DO UPDATE SET email = excluded.email RETURNING id")
        return [] if actual == [(1,)] else [f"the upsert returns {actual}; expected [(1,)]"]


support.run_reproduction(reproduce)
