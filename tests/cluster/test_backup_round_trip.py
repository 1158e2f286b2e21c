"""Every kind of stored expression and schema object must survive a backup and a restore."""

from pathlib import Path
from string import Template

import psycopg
import pytest
from psycopg.sql import quote

from support.cluster import run_snapshard

DATA_DIRECTORY = Path(__file__).parent / "data"
INPUTS = {
    "n": ("int", "3"), "small": ("smallint", "2"), "amount": ("numeric(6, 2)", "1.5"),
    "ratio": ("float8", "0.25"), "flag": ("boolean", "true"), "label": ("text", "abc"),
    "short": ("varchar(5)", "ab"), "code": ("char(4)", "ab"), "bytes": ("bytea", "a"),
    "day": ("date", "2026-03-01"), "moment": ("timestamp", "2026-03-01 10:00:00.6"),
    "duration": ("interval", "1 day 02:03"), "document": ("jsonb", '{"a": [1]}'),
    "numbers": ("int[]", "{1,2,3}"),
}
COLUMNS = {name: f'"{name}"' for name in INPUTS}
LITERALS = {name: f"{quote(value)}::{type_name}" for name, (type_name, value) in INPUTS.items()}
LONG_SUM = " + ".join(["$n"] * 400)
TYPES_WITHOUT_ORDER = {"json", "pg_snapshot"}
DEFINITION_QUERIES = [
    "SELECT nspname, pg_get_userbyid(nspowner), nspacl::text FROM pg_namespace",
    "SELECT relname, relacl::text FROM pg_class WHERE relacl IS NOT NULL",
    "SELECT phase, sql FROM snapshard_backup_steps "
    "WHERE sql NOT LIKE 'SELECT setval%' AND sql !~ 'normalized_[0-9]'",
    # Unlike the steps, this does not depend on the code that prints the backup.
    "SELECT table_schema, table_name, column_name, udt_name, character_maximum_length, "
    "numeric_precision, numeric_scale, datetime_precision, is_nullable, is_identity, is_generated "
    "FROM information_schema.columns",
]


def read_expressions():
    """Yields (section, expression)."""
    section = None
    for line in (DATA_DIRECTORY / "stored_expressions.sql").read_text().splitlines():
        if line.startswith("["):
            section = line.strip("[]")
        elif not line.startswith("--"):
            yield section, line.replace("$long_sum", LONG_SUM)


def store_expression(connection, table, section, template):
    """Puts the expression into each clause that accepts it. The check asserts its value."""
    expression, constant = (Template(template).safe_substitute(x) for x in (COLUMNS, LITERALS))
    type_name, value = connection.execute(
        f"SELECT pg_typeof({constant})::text, ({constant})::text").fetchone()
    type_name = "bpchar" if type_name == "character" else type_name
    elements = ["id int"] + [f"{COLUMNS[name]} {INPUTS[name][0]} DEFAULT {LITERALS[name]}"
                             for name in INPUTS if f"${name}" in template]
    elements.append(f"from_default {type_name} DEFAULT ({constant})")
    statements = [f"CREATE VIEW {table}_view AS SELECT ({expression}) AS value FROM {table}"]
    if section != "session":
        elements.append(f"CHECK (({expression})::text IS NOT DISTINCT FROM {quote(value)})")
    if section == "immutable":
        elements.append(f"generated {type_name} GENERATED ALWAYS AS ({expression}) STORED")
        key = "id" if type_name in TYPES_WITHOUT_ORDER else f"({expression})"
        statements.append(f"CREATE INDEX ON {table} ({key}) WHERE ({expression}) IS NOT NULL")
    connection.execute(";".join([f"CREATE TABLE {table} ({', '.join(elements)})", *statements]))
    connection.execute(f"INSERT INTO {table} DEFAULT VALUES")


def create_schema(connection):
    """Returns the tables into which a row of defaults can be inserted."""
    connection.execute((DATA_DIRECTORY / "round_trip_schema.sql").read_text())
    tables = ["defaults"]
    for index, (section, template) in enumerate(read_expressions()):
        expression = template.removesuffix(" -- normalized")
        tables.append(f"{'normalized' if expression != template else 'expression'}_{index}")
        store_expression(connection, tables[-1], section, expression)
    return tables


def read_rows(connection, query):
    with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
        return sorted(bytes(row) for row in copy)


def copy_cluster(source, target, backup_directory):
    for command, cluster in ("backup", source), ("restore", target):
        run_snapshard(command, "--url", cluster.get_urls()[0], backup_directory)


def nest_comparisons(depth):
    return "(" * depth + "true" + " IS NOT DISTINCT FROM true)" * depth


def test_definitions_and_behavior_survive_a_restore(start_cluster, tmp_path):
    clusters = [start_cluster(groups=1, coordinators=1) for _ in range(2)]
    source, target = (cluster.connect() for cluster in clusters)
    tables = create_schema(source)
    # Makes the OIDs of the target differ from those of the source.
    target.execute("CREATE TABLE dropped (id serial); DROP TABLE dropped")
    copy_cluster(*clusters, tmp_path)

    for connection in source, target:
        connection.execute(";".join(f"INSERT INTO {table} DEFAULT VALUES" for table in tables))
    relations = source.execute(
        "SELECT format('%I.%I', table_schema, table_name) FROM information_schema.tables "
        "WHERE table_schema NOT IN ('pg_catalog', 'information_schema')").fetchall()
    assert len(relations) > 2 * len(tables)
    for query in [f"SELECT * FROM {name}" for name, in relations] + DEFINITION_QUERIES:
        assert read_rows(target, query) == read_rows(source, query), query


def test_ddl_refuses_expressions_that_a_restore_could_not_create(start_cluster):
    connection = start_cluster(groups=1, coordinators=1).connect()
    connection.execute("CREATE TABLE t (a int); CREATE TABLE later (); CREATE ROLE reader")
    default = "ALTER TABLE t ADD b boolean DEFAULT ({})"
    row_clauses = ["ALTER TABLE t ADD CHECK ({})", "CREATE INDEX ON t (({}))",
                   "CREATE INDEX ON t (a) WHERE {}",
                   "ALTER TABLE t ADD b boolean GENERATED ALWAYS AS ({}) STORED"]
    all_clauses = [default, *row_clauses]
    for expression, statements, sqlstate, message in [
        ("'later'::regclass IS NULL", row_clauses, "0A000", "regclass literal"),
        ("'reader'::regrole IS NULL", row_clauses, "0A000", "regrole literal"),
        ("'public'::regnamespace IS NULL", row_clauses, "0A000", "regnamespace literal"),
        ("t IS NULL", row_clauses, "0A000", "whole-row reference"),
        ("to_jsonb(t.*) ? 'a'", row_clauses[:1], "0A000", "whole-row reference"),
        (nest_comparisons(300), all_clauses, "54001", "explicit casts and negations"),
    ]:
        for statement in statements:
            with pytest.raises(psycopg.Error, match=message) as error:
                connection.execute(statement.format(expression))
            assert error.value.sqlstate == sqlstate, statement


def test_the_deepest_accepted_expression_is_restored(start_cluster, tmp_path):
    clusters = [start_cluster(groups=1, coordinators=1) for _ in range(2)]
    source, target = (cluster.connect() for cluster in clusters)
    for depth in range(255, 240, -1):
        expression = nest_comparisons(depth)
        try:
            source.execute(f"CREATE TABLE t (a boolean DEFAULT {expression} CHECK ({expression}), "
                           f"b boolean GENERATED ALWAYS AS ({expression}) STORED); "
                           f"CREATE INDEX ON t ({expression}) WHERE {expression}")
            break
        except psycopg.errors.StatementTooComplex:
            continue
    assert depth < 255
    copy_cluster(*clusters, tmp_path)
    assert target.execute("INSERT INTO t DEFAULT VALUES RETURNING *").fetchone() == (True, True)


def test_whole_row_references_in_views_keep_later_columns(start_cluster, tmp_path):
    clusters = [start_cluster(groups=1, coordinators=1) for _ in range(3)]
    clusters[0].connect().execute("""
        CREATE TABLE t (a int); CREATE TABLE u (b int);
        INSERT INTO t VALUES (1); INSERT INTO u VALUES (1), (5);
        CREATE VIEW v AS SELECT to_jsonb(t), * FROM u LEFT JOIN t ON a = b;
        CREATE VIEW w AS SELECT to_jsonb(x.*), * FROM u LEFT JOIN t x (y) ON y = b;
        ALTER TABLE t RENAME a TO renamed""")
    expected_row = {"renamed": 1}
    for source, target, column in zip(clusters, clusters[1:], "bc"):
        source.connect().execute(f"ALTER TABLE t ADD {column} int DEFAULT 2")
        expected_row[column] = 2
        (tmp_path / column).mkdir()
        copy_cluster(source, target, tmp_path / column)
        for connection in source.connect(), target.connect():
            for view in "vw":
                rows = connection.execute(f"TABLE {view} ORDER BY b").fetchall()
                assert rows == [(expected_row, 1, 1), (None, 5, None)]


def test_collations_domain_casts_and_sequence_positions_are_restored(start_cluster, tmp_path):
    clusters = [start_cluster(groups=1, coordinators=1) for _ in range(2)]
    source, target = (cluster.connect() for cluster in clusters)
    source.execute("""
        CREATE DOMAIN amount AS int CHECK (VALUE > 0);
        CREATE TABLE fees (code text NOT NULL COLLATE "C", fee int DEFAULT 5::amount);
        CREATE SEQUENCE ids; SELECT setval('ids', 22, false)""")
    copy_cluster(*clusters, tmp_path)
    assert target.execute("SELECT last_value, is_called FROM ids").fetchone() == (22, False)
    query = "SELECT collation_name FROM information_schema.columns WHERE column_name = 'code'"
    assert target.execute(query).fetchall() == [("C",)]
    target.execute("ALTER DOMAIN amount ADD CHECK (VALUE >= 10)")
    with pytest.raises(psycopg.errors.CheckViolation):
        target.execute("INSERT INTO fees VALUES ('wire')")


def test_object_names_that_do_not_resolve_are_restored(start_cluster, tmp_path):
    clusters = [start_cluster(groups=1, coordinators=1) for _ in range(2)]
    source, target = (cluster.connect() for cluster in clusters)
    source.execute("""
        CREATE SCHEMA other; SET search_path = other; CREATE SEQUENCE s; CREATE TABLE dropped ();
        CREATE VIEW inner_view AS SELECT nextval('s') AS a;
        CREATE VIEW outer_view AS SELECT a FROM inner_view;
        CREATE ROLE dropped; CREATE SCHEMA old_name;
        CREATE TABLE t (a boolean DEFAULT (num_nulls('dropped'::regclass, 'dropped'::regrole,
                                                     'old_name'::regnamespace) = 0));
        DROP TABLE dropped; DROP ROLE dropped; ALTER SCHEMA old_name RENAME TO new_name;
        CREATE VIEW broken_view AS SELECT 'dropped'::regclass::text AS a""")
    copy_cluster(*clusters, tmp_path)
    for connection in source, target:
        connection.execute("SET search_path = other")
        assert connection.execute("TABLE outer_view").fetchall() == [(1,)]
        assert connection.execute("INSERT INTO t DEFAULT VALUES RETURNING a").fetchone() == (True,)
        with pytest.raises(psycopg.errors.UndefinedTable, match="dropped"):
            connection.execute("TABLE broken_view")


@pytest.mark.parametrize("statements", [
    pytest.param("CREATE VIEW w AS SELECT 1 AS a; CREATE VIEW v AS TABLE w; "
                 "CREATE OR REPLACE VIEW w AS TABLE v", id="cycle"),
    pytest.param(f"CREATE VIEW w AS SELECT true AS a; CREATE VIEW v AS SELECT {'NOT ' * 300}"
                 f"(TABLE w); CREATE OR REPLACE VIEW w AS SELECT {'NOT ' * 300} true AS a",
                 id="depth"),
])
def test_a_backup_names_a_view_that_a_restore_could_not_create(start_cluster, tmp_path, statements):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.connect().execute(f"CREATE TABLE accounts AS SELECT 7 AS id; {statements}")
    result = run_snapshard("backup", "--url", cluster.get_urls()[0], tmp_path, check=False)
    assert result.returncode != 0
    assert "a restore would fail at CREATE VIEW public.v" in result.stderr
    target = start_cluster(groups=1, coordinators=1)
    result = run_snapshard("restore", "--url", target.get_urls()[0], tmp_path, check=False)
    assert result.returncode != 0
    assert "omitted CREATE VIEW public.v" in result.stderr
    assert target.connect().execute("TABLE accounts").fetchall() == [(7,)]
