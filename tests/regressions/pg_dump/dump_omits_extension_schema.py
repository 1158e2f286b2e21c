"""Loaded into PostgreSQL, a pg_dump lacks each table with a citext column, or with a function of pgcrypto or uuid-ossp, and all its rows.

Severity: promise
Trigger: plain use
Promise: C3, "The target can be PostgreSQL or Snapshard" (docs/clients.md)
Expected: the dump loads. PostgreSQL's own dump has public.citext and public.digest(), because a dump runs with an empty search_path.
Got: pg_dump exits with 0, and PostgreSQL gives `type "citext" does not exist` or `function digest(text, text) does not exist`.
Cause: the extensions' objects are built-ins (src/sql/types/type.cc:64, src/sql/catalog/extensions.cc:37), so format_type(), pg_get_expr(),
  pg_get_indexdef() and pg_get_viewdef() print them without the schema of their extension. Domains and function parameters of type citext,
  and views of pg_stat_statements, have the same mistake.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operations_support
import operator_support
import support

EXTENSIONS = ["CREATE EXTENSION citext", "CREATE EXTENSION pgcrypto", 'CREATE EXTENSION "uuid-ossp"']
# The name of a table, a column that uses an extension, and one that does not.
TABLES = [
    ("users", "email citext UNIQUE", "email text UNIQUE"),
    ("cards", "number text, hash bytea GENERATED ALWAYS AS (digest(number, 'sha256')) STORED", "number text"),
    ("tokens", "token bytea DEFAULT gen_random_bytes(16)", "token bytea"),
    ("orders", "reference uuid DEFAULT uuid_generate_v1mc()", "reference uuid DEFAULT gen_random_uuid()")]


def reproduce(is_control):
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(source.urls[0], EXTENSIONS)
        for name, extension_columns, plain_columns in TABLES:
            operator_support.run_statements(source.urls[0], [
                f"CREATE TABLE {name} (id int PRIMARY KEY, {plain_columns if is_control else extension_columns})",
                f"INSERT INTO {name} (id) VALUES (1)"])
        if not is_control:
            operator_support.run_statements(source.urls[0], [
                "UPDATE users SET email = 'Ann'", "CREATE VIEW matches AS SELECT id FROM users WHERE email IN ('ANN', 'BOB') AND email = 'aNN'"])
        errors = operations_support.load_dump(source.urls[0], target_url, "--no-owner")
        violations = [error for error in errors if "relation" not in error]
        for name in [table[0] for table in TABLES] + ([] if is_control else ["matches"]):
            actual = operator_support.fetch_outcome(target_url, f"SELECT id FROM {name}")
            if actual != [(1,)]:
                violations.append(f"in PostgreSQL, table {name} returns {actual}; expected [(1,)]")
        return violations


support.run_reproduction(reproduce)
