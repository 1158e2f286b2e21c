"""pg_dump drops a domain's COLLATE "C", so that its columns have the default collation in PostgreSQL.

Severity: wrong
Trigger: plain use
Promise: C3
Expected: in the source, a restored backup and a loaded dump, domains and columns have the collations that PostgreSQL 15 gives them.
Got: the default collation.
Cause: CREATE DOMAIN accepts the clause and does not store it.
"""

import tempfile

import operations_support
import operator_support
import support

SCHEMA = """
    CREATE DOMAIN code AS varchar(5) {clause} NOT NULL;
    CREATE DOMAIN codes AS text[] {clause};
    CREATE DOMAIN label AS text;
    CREATE TABLE t (id int PRIMARY KEY, a code, b code COLLATE "POSIX", c code COLLATE "default", d codes, e label, f text, g code);
    ALTER TABLE t ALTER f TYPE code, ALTER g TYPE text, ADD h code;
    ALTER DOMAIN code SET DEFAULT 'x';
    CREATE TABLE like_copy (LIKE t);
    CREATE TABLE query_copy AS SELECT a, d, e, 'x'::code AS f FROM t;
    CREATE VIEW v AS SELECT a, b, c, d, lower(a) AS e, e::code AS f, b::text::code AS g, a::label AS h, ARRAY['x', 'y']::codes AS i,
        'x'::code AS j, ('x' COLLATE "POSIX")::code AS k, b::code AS l, (e COLLATE "POSIX")::text::code AS m, count(*) FROM t GROUP BY id"""
COLLATION_QUERY = """
    SELECT name, collname::text FROM (
        SELECT typname::text, typcollation, typnamespace FROM pg_type WHERE typtype = 'd'
        UNION ALL SELECT relname || '.' || attname, attcollation, relnamespace FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    ) objects (name, collation_id, schema_id)
    JOIN pg_collation c ON c.oid = collation_id JOIN pg_namespace n ON n.oid = schema_id WHERE nspname = 'public'"""


def fetch_collations(url):
    with support.connect(url) as connection:
        return set(connection.execute(COLLATION_QUERY))


def reproduce(is_control):
    schema = SCHEMA.format(clause="" if is_control else 'COLLATE "C"')
    with (tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as backup_directory,
          operations_support.start_postgresql(support.arguments.port + 50) as postgresql_url):
        with support.connect(postgresql_url) as connection, connection.transaction(force_rollback=True):
            connection.execute(schema)
            expected = set(connection.execute(COLLATION_QUERY))
        with support.start_cluster(group_count=1, coordinator_count=1) as source:
            operator_support.run_statements(source.urls[0], [schema])
            errors = operations_support.load_dump(source.urls[0], postgresql_url, "--no-owner")
            collations = {"source": fetch_collations(source.urls[0]), "loaded dump": fetch_collations(postgresql_url)}
            operator_support.run_backup_tool("backup", source, backup_directory).check_returncode()
        with support.start_cluster(group_count=1, coordinator_count=1) as target:
            operator_support.run_backup_tool("restore", target, backup_directory).check_returncode()
            collations["restored backup"] = fetch_collations(target.urls[0])
    return errors + [f"{name}: expected {sorted(expected - actual)}, got {sorted(actual - expected)}"
                     for name, actual in collations.items() if actual != expected]


support.run_reproduction(reproduce)
