"""The manual's lists of supported and unsupported features, and its links, must be true."""

import re
import tomllib
from pathlib import Path

import psycopg
import pytest

from support.cluster import REPOSITORY

FEATURE_FILE = Path(__file__).with_name("unsupported_features.toml")
UNSUPPORTED_FEATURES = tomllib.loads(FEATURE_FILE.read_text())
SCHEMA = """
CREATE TABLE t (id int PRIMARY KEY, v int, name text, tags int[]);
CREATE UNIQUE INDEX t_pair ON t (id, v);
INSERT INTO t VALUES (1, 1);
CREATE TABLE p (id int, v int) PARTITION BY LIST (id);
CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM t; END';
CREATE FUNCTION delete_rows() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN DELETE FROM t WHERE id = 2; RETURN NEW; END';
"""
# One call for each of PostgreSQL's overloads of the function %s.
FUNCTION_CALLS = """
SELECT format('SELECT pg_catalog.%%I(%%s) %%s LIMIT 0', proname,
              (SELECT string_agg(CASE WHEN typtype <> 'p' THEN format('NULL::%%s', oid::regtype)
                                      WHEN typname ~ '[ey]array' THEN 'NULL::int[]'
                                      WHEN typname = 'record' THEN 'ROW(1)'
                                      ELSE 'NULL::int' END, ', ' ORDER BY index)
               FROM unnest(proargtypes) WITH ORDINALITY argument(oid, index)
               JOIN pg_type USING (oid)),
              CASE prokind WHEN 'w' THEN 'OVER ()' END)
FROM pg_proc WHERE proname = %s
  AND NOT EXISTS (SELECT FROM pg_aggregate WHERE aggfnoid = oid AND aggkind <> 'n')
"""


def read_text(page, pattern):
    return re.search(pattern, (REPOSITORY / "docs" / page).read_text(), re.DOTALL)[1]


def read_section(page, heading):
    return read_text(page, rf"\n## {heading}\n(.*?)(\n## |$)")


def list_names(text):
    return re.findall(r"`(\w+)`", text)


def get_sqlstate(connection, statement):
    try:
        with connection.transaction(force_rollback=True):
            connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


@pytest.fixture(scope="module", autouse=True)
def create_schema(cluster):
    with cluster.connect() as connection:
        connection.execute(SCHEMA)


@pytest.mark.parametrize("page", UNSUPPORTED_FEATURES)
def test_unsupported_features_are_refused(connection, page):
    sqlstates = {statement: get_sqlstate(connection, statement)
                 for statements in UNSUPPORTED_FEATURES[page].values() for statement in statements}
    assert {statement: code for statement, code in sqlstates.items() if code != "0A000"} == {}


@pytest.mark.parametrize("page", UNSUPPORTED_FEATURES)
def test_each_unsupported_keyword_has_a_statement(page):
    text = read_section(page, "Not supported")
    for phrase in sorted(UNSUPPORTED_FEATURES[page], key=len, reverse=True):
        assert phrase in text
        text = text.replace(phrase, "", 1)
    assert set(re.findall(r"`([^`]+)`", text)) <= {"0A000", "WITH"}


def test_unsupported_types_and_functions_are_refused(connection):
    types = list_names(read_text("sql-types.md", r"These fail with `0A000`: (`money`.*?)`record`"))
    functions = list_names(read_text("sql-types.md", r"Any other function of (.*?)fails"))
    statements = [f"SELECT NULL::{name}" for name in types]
    statements += [f"SELECT {name}()" for name in functions]
    assert len(statements) > 5
    assert [text for text in statements if get_sqlstate(connection, text) != "0A000"] == []


def test_listed_functions_have_a_working_overload(connection, postgresql_connection):
    names = list_names(read_text("sql-types.md", r"## Functions and (.*?)Any other function"))
    calls = {name: postgresql_connection.execute(FUNCTION_CALLS, (name,)).fetchall()
             for name in names}
    assert sum(map(bool, calls.values())) > 150
    assert [name for name, statements in calls.items()
            if statements and all(get_sqlstate(connection, text) for text, in statements)] == []


def test_listed_catalogs_exist_and_the_empty_ones_have_no_rows(connection):
    connection.execute("CREATE MATERIALIZED VIEW m AS TABLE t")
    for kind in "Tables", "Views", "Always empty":
        row = read_text("clients.md", rf"\n\| {kind} \|([^\n]*)")
        for name in set(list_names(row)) - {"name", "is_holdable", "pg_dump"}:
            rows = connection.execute(f"TABLE {name}").fetchall()
            assert kind != "Always empty" or rows == [], name


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_links_have_a_target():
    pages = [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md"),
             *REPOSITORY.glob("src/**/*.md")]
    broken_links = []
    for path in pages:
        for name, anchor in re.findall(r"\]\((?!http)([\w./-]*)(?:#([\w-]+))?\)", path.read_text()):
            target = path.parent / name if name else path
            if not target.exists() or anchor and anchor not in list_anchors(target):
                broken_links.append(f"{path}: {name}#{anchor}")
    assert len(pages) > 30 and broken_links == []
