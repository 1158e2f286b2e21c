"""A prepared CREATE TABLE AS with an enum parameter creates a column with the labels that the enum had at Parse.

Severity: wrong
Trigger: plain use. ALTER TYPE between the preparation and the execution (--control prepares after it).
Promise: C6, D17, Q1
Expected: as in PostgreSQL 15, the column has the current labels.
Got: the column has the old ones. It rejects an added label with 22P02, enum_range() lists the old labels, and a row that shows
'open' does not equal 'open'. If the parameter is an added label, backups then fail at that row.
Cause: be620a18. UtilityRunner::Run(ast::Ddl) in src/coordinator/session/statement/utility_statements.cc passes prepared->parameter_types to the
DDL without RefreshPlan() or GetCurrentType(), so the table's definition stores the outdated version of the enum.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

CHANGES = [
    "ALTER TYPE status ADD VALUE 'refunded'",
    "ALTER TYPE status RENAME VALUE 'open' TO 'draft'",
    "ALTER TYPE status RENAME VALUE 'sent' TO 'open'",
]
CASES = [
    ("SELECT state, state = 'open' FROM report", ["open|t"]),
    ("SELECT enum_range(state) FROM report", ["{draft,open,refunded}"]),
    ("INSERT INTO report VALUES (2, 'refunded')", "INSERT 0 1"),
    ("TABLE orphan", "ERROR 42P01"),
    ("SELECT id, pg_typeof(id), note FROM copied", ["1|bigint|new"]),
]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TYPE status AS ENUM ('open', 'sent')")
        creation = b"CREATE TABLE report AS SELECT 1 AS id, $1::status AS state"
        connection.pgconn.prepare(b"before", creation)
        for statement in CHANGES:
            sql_support.execute_statement(connection, statement)
        connection.pgconn.prepare(b"after", creation)
        connection.pgconn.exec_prepared(b"after" if is_control else b"before", [b"open"])

        connection.execute("CREATE TYPE dropped AS ENUM ('a'); CREATE TABLE source AS SELECT 1 AS id")
        type_oid = support.fetch_value(connection, "SELECT 'dropped'::regtype::oid")
        connection.pgconn.prepare(b"dropped_type", b"CREATE TABLE orphan AS SELECT 1 AS id, $1 AS label", [type_oid])
        connection.pgconn.prepare(b"changed_columns", b"CREATE TABLE copied AS SELECT * FROM source WHERE id = $1")
        connection.execute("DROP TYPE dropped; ALTER TABLE source ALTER id TYPE bigint, ADD note text DEFAULT 'new'")
        if not is_control:
            connection.pgconn.exec_prepared(b"dropped_type", [b"a"])
        connection.pgconn.exec_prepared(b"changed_columns", [b"1"])
        return [f"{statement}: expected {expected}, got {actual}" for statement, expected in CASES
                if (actual := sql_support.execute_statement(connection, statement)) != expected]


support.run_reproduction(reproduce)
