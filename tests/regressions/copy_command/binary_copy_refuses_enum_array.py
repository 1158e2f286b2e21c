"""Binary COPY FROM refuses an array of enums that another database has written.

Severity: needless failure
Trigger: plain use
Promise: C12
Expected: the row loads. PostgreSQL 15 ignores the element type's OID unless both OIDs are built in, because other OIDs differ between databases.
Got: 42804, "binary data has array element type N instead of expected M". An array of citext from PostgreSQL fails too.
Cause: ReadArray() in src/sql/types/binary_format.cc requires equal OIDs for every element type.
"""

import psycopg

import support


def reproduce(is_control):
    column_type = "text[]" if is_control else "flag[]"
    with support.start_cluster() as cluster, support.connect(cluster.urls[0]) as source:
        source.execute("CREATE DATABASE target")
        with support.connect(cluster.urls[0], dbname="target") as target:
            for connection in (source, target):
                connection.execute(f"CREATE TYPE flag AS ENUM ('held', 'audited'); CREATE TABLE payments (id int, flags {column_type})")
            source.execute("INSERT INTO payments VALUES (1, '{held,audited}')")
            with source.cursor().copy("COPY payments TO STDOUT (FORMAT binary)") as copy:
                data = b"".join(copy)
            try:
                with target.cursor().copy("COPY payments FROM STDIN (FORMAT binary)") as copy:
                    copy.write(data)
            except psycopg.errors.DatatypeMismatch as error:
                return [f"COPY failed with {error.sqlstate}: {error.diag.message_primary}"]
            flags = support.fetch_value(target, "SELECT flags::text FROM payments")
            return [] if flags == "{held,audited}" else [f"expected {{held,audited}}, got {flags}"]


support.run_reproduction(reproduce)
