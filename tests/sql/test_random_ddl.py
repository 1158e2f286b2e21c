"""Random DDL on partitions, policies, types and routines has PostgreSQL's verdicts and rows.

Afterwards, `cluster verify` passes, and a backup and a dump each restore an equal database.
"""

import contextlib
import random
import re
import subprocess
import urllib.parse

import psycopg
import pytest

from case_file import Case
from ddl_grammar import GRAMMAR, SETUP
from differential import describe_difference, execute_case
from support.cluster import run_snapshard
from support.grammar import expand_grammar, get_seeds
from support.postgresql import PROGRAM_DIRECTORY

pytestmark = pytest.mark.xdist_group("random_ddl")

TRANSACTION_COUNT = 300
# PostgreSQL refuses these statements even if they change nothing, and Snapshard then accepts them.
# The comparison of the states shows that they have had no effect.
REDUNDANT_STATEMENT_ERRORS = re.compile(
    "cannot alter (inherited column .*|column .* partition key .*)|cannot rename trigger .*"
    "|function .* already exists in schema .*")
# Snapshard drops a referenced partition if no row references it, attaches a table that lacks a
# NOT VALID check of the parent, and alters a table with pending checks. The databases then differ.
# The lines are the statement, the message and the detail.
RELAXED_RULE_ERRORS = re.compile(
    r".*\ncannot drop table .*(\nconstraint .*)+|.*\nchild table is missing constraint .*\n"
    r"|.*\n.* because it has pending trigger events\n")
# A seed ends as an expected failure if its symptom is that of one of these scripts.
OPEN_BUGS = {}
# pg_dump adds DEFAULT NULL to a partition, which hides a domain's default, also from PostgreSQL.
HIDDEN_DEFAULT_QUERY = ("SELECT FROM information_schema.columns "
                        "WHERE domain_name IS NOT NULL AND column_default LIKE 'NULL%'")
USER_RELATIONS = "pg_class r WHERE r.oid >= 16384 AND relkind IN ('r', 'p', 'v')"
# These have equal results in PostgreSQL.
PORTABLE_QUERIES = [
    # PostgreSQL quotes the bound of a key that has a domain.
    "SELECT oid::regclass::text, relrowsecurity, replace(pg_get_expr(relpartbound, oid), '''', '') "
    f"FROM {USER_RELATIONS}",
    "SELECT table_schema::text, table_name::text, column_name::text, udt_name::text, "
    "domain_name::text, is_nullable::text, is_generated::text, "
    "coalesce(column_default, 'NULL') LIKE 'NULL%' "  # pg_dump adds DEFAULT NULL to a partition.
    "FROM information_schema.columns WHERE table_schema IN ('public', 's')",
    "SELECT conrelid::regclass::text, conname FROM pg_constraint "
    "WHERE conrelid >= 16384 AND contype = 'c'",
    "SELECT polrelid::regclass::text, polname FROM pg_policy",
    "SELECT oid::regprocedure::text FROM pg_proc WHERE oid >= 16384",
]
# The text of these is comparable only between Snapshard's databases.
DEFINITION_QUERIES = [
    "SELECT adrelid::regclass, pg_get_expr(adbin, adrelid) FROM pg_attrdef",
    "SELECT conrelid::regclass, contypid::regtype, conname, pg_get_constraintdef(oid) "
    "FROM pg_constraint",
    "SELECT polrelid::regclass, polname, polpermissive, polcmd, pg_get_expr(polqual, polrelid), "
    "pg_get_expr(polwithcheck, polrelid) FROM pg_policy",
    "SELECT pg_get_triggerdef(oid), tgenabled FROM pg_trigger WHERE NOT tgisinternal",
    "SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid >= 16384",
    "SELECT enumtypid::regtype, array_agg(enumlabel ORDER BY enumsortorder) FROM pg_enum "
    "GROUP BY 1",
    "SELECT schema_name, table_name, method, column_name FROM snapshard_distribution",
    "TABLE pg_indexes",
]


class RelaxedRuleError(Exception):
    """Snapshard has accepted a statement for which PostgreSQL gave one of RELAXED_RULE_ERRORS."""


def report_failure(message):
    for script, symptom in OPEN_BUGS.items():
        if re.search(symptom, message):
            pytest.xfail(f"tests/regressions/{script}")
    pytest.fail(message, pytrace=False)


def execute_statement(connection, statement):
    return execute_case(connection.pgconn, Case("", statement, compares_modifiers=False))


def get_verdict(outcome):
    """Omits the SQLSTATE, because a statement with several errors may report any of them."""
    return outcome.sqlstate is None and (outcome.command_tag, outcome.rows)


def read_rows(connection, query):
    outcome = execute_statement(connection, query)
    assert outcome.sqlstate is None, f"{query}: {outcome.message}"
    return outcome.rows


def list_relations(connection):
    rows = read_rows(connection, f"SELECT oid::regclass FROM {USER_RELATIONS}")
    return [name.decode() for name, in rows]


def read_state(connection):
    """Returns the portable definitions, and the rows that the owner and the role clerk see."""
    state = {query: read_rows(connection, query) for query in PORTABLE_QUERIES}
    for name in list_relations(connection):
        for query in (f"TABLE {name}", f"SET LOCAL ROLE clerk; TABLE {name}"):
            state[query] = get_verdict(execute_statement(connection, query))
    return state


def probe_writes(connection):
    """Returns the effects of defaults, constraints and triggers on writes that are rolled back."""
    state = {}
    for name in list_relations(connection):
        for key in range(1, 5):
            statement = f"INSERT INTO {name} (a, k) VALUES ({key % 4 + 1}, {key}) RETURNING *"
            state[statement] = [get_verdict(execute_statement(connection, text))
                                for text in (f"BEGIN; {statement}", "TABLE log", "ROLLBACK")]
    return state


def read_definitions(connection):
    return {query: read_rows(connection, query) for query in DEFINITION_QUERIES}


def assert_equal_states(actual, expected, context):
    for query in {**expected, **actual}:
        if actual.get(query) != expected.get(query):
            values = [state.get(query) for state in (actual, expected)]
            if query in PORTABLE_QUERIES + DEFINITION_QUERIES:
                values = [[row for row in rows if row not in other_rows]
                          for rows, other_rows in (values, values[::-1])]
            report_failure(f"{context}\n{query}\nactual: {values[0]}\nexpected: {values[1]}")


def compare_transaction(connection, reference, text):
    """Runs the lines of text on both servers until one fails. Returns whether none has failed."""
    for statement in text.splitlines():
        actual = execute_statement(connection, statement)
        print(f"{statement};" if actual.sqlstate is None else f"-- {actual.sqlstate}: {statement}")
        if actual.sqlstate == "0A000":
            break
        expected = execute_statement(reference, statement)
        if actual.sqlstate is None and RELAXED_RULE_ERRORS.fullmatch(
                f"{statement}\n{expected.message}\n{expected.detail}"):
            raise RelaxedRuleError
        if actual.sqlstate is None and REDUNDANT_STATEMENT_ERRORS.fullmatch(expected.message):
            break
        is_internal_error = (actual.sqlstate or "")[:2] in ("08", "40", "53", "57", "XX")
        if is_internal_error or get_verdict(actual) != get_verdict(expected):
            report_failure("\n".join([statement, *describe_difference(actual, expected)]))
        if actual.sqlstate is not None:
            break
    else:
        return True
    if "\n" in text:
        print("ROLLBACK;")
        for session in (connection, reference):
            execute_statement(session, "ROLLBACK")
    return False


def compare_random_transactions(connection, reference, generator):
    for template in SETUP:
        text = expand_grammar(GRAMMAR, generator, template)
        assert compare_transaction(connection, reference, text)
    commit_count = 0
    for _ in range(TRANSACTION_COUNT):
        text = expand_grammar(GRAMMAR, generator, "$transaction")
        commit_count += compare_transaction(connection, reference, text)
        assert_equal_states(read_state(connection), read_state(reference), f"after {text}")
    assert commit_count > TRANSACTION_COUNT // 10
    assert_equal_states(probe_writes(connection), probe_writes(reference), "at the end")


def run_postgresql_program(name, *arguments):
    result = subprocess.run([PROGRAM_DIRECTORY / name, *arguments], capture_output=True, text=True,
                            timeout=300)
    if result.returncode != 0:
        report_failure(f"{name}: {result.stderr}")


@pytest.fixture(scope="module")
def server_urls(cluster, postgresql_url):
    """The URLs of Snapshard and of PostgreSQL, which have the same roles."""
    urls = cluster.get_urls()[0], postgresql_url
    for url in urls:
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("CREATE ROLE clerk")
    return urls


@pytest.fixture
def create_database():
    """Returns create(server_url, name), which returns a new database's URL and a connection."""
    with contextlib.ExitStack() as stack:
        def create(server_url, name):
            administrator = stack.enter_context(psycopg.connect(server_url, autocommit=True))
            administrator.execute(f"CREATE DATABASE {name}")
            stack.callback(administrator.execute, f"DROP DATABASE {name} WITH (FORCE)")
            url = urllib.parse.urlsplit(server_url)._replace(path=f"/{name}").geturl()
            connection = psycopg.connect(url, autocommit=True)
            stack.callback(connection.close)
            return url, connection

        yield create


@pytest.mark.parametrize("seed", get_seeds(6))
def test_random_ddl(seed, cluster, server_urls, create_database, tmp_path):
    cluster_url, postgresql_url = server_urls
    source_url, source = create_database(cluster_url, "source")
    _, reference = create_database(postgresql_url, "source")
    try:
        compare_random_transactions(source, reference, random.Random(seed))
    except RelaxedRuleError:
        execute_statement(source, "COMMIT")
    cluster.run("verify")

    run_snapshard("backup", "--url", source_url, tmp_path / "backup")
    run_postgresql_program("pg_dump", "--format=custom", "--file", tmp_path / "dump", source_url)
    expected_state = read_state(source) | probe_writes(source)
    for name, server_url in [("restored", cluster_url), ("exported", postgresql_url),
                             ("loaded", cluster_url)]:
        url, target = create_database(server_url, name)
        if name == "restored":
            run_snapshard("restore", "--url", url, tmp_path / "backup")
        else:
            run_postgresql_program("pg_restore", "--no-owner", "--dbname", url, tmp_path / "dump")
        if name == "exported" and read_rows(target, HIDDEN_DEFAULT_QUERY):
            break
        assert_equal_states(read_state(target) | probe_writes(target), expected_state, name)
        if server_url == cluster_url:
            assert_equal_states(read_definitions(target), read_definitions(source), name)
