"""Checks that a view of a query, and the view's printed text, have the result of that query."""

import dataclasses
import itertools
import os
import random
import re
from pathlib import Path

import psycopg
import pytest
from psycopg import pq

from case_file import Case, read_cases
from differential import compare_sessions, describe_difference, execute_case
from query_generator import QueryGenerator
from support.cluster import run_cluster

pytestmark = pytest.mark.xdist_group("views")

CASE_FILES = sorted(Path(__file__).with_name("cases").glob("*.sql"))
SEED_COUNT = int(os.environ.get("SNAPSHARD_QUERY_SEEDS", 2))
QUERIES_PER_SEED = 200
VARIANT_COUNT = int(os.environ.get("SNAPSHARD_VIEW_VARIANTS", 3))  # For each statement.
QUERY = re.compile(r"[\s(]*(select|with|values|table)\b[^;]*;?", re.IGNORECASE)
# These cannot be in a view, or have another result each time.
UNREPEATABLE = re.compile(
    r"\b(insert|update \S+( \w+)* set|delete|into|nextval|setval|set_config|pg_\w*advisory\w*)\b",
    re.IGNORECASE,
)
EXPECTED_REFUSAL = re.compile(
    "(composite type|row type of a relation) is not supported in a view"
    "|permission denied for schema public")
LITERAL = re.compile(r"'[^']*'")


def can_be_view(case, outcome):
    text = LITERAL.sub("", case.statement)
    is_idle = outcome.transaction_status == pq.TransactionStatus.IDLE
    return (QUERY.fullmatch(text) and not UNREPEATABLE.search(text) and case.parameters is None
            and outcome.sqlstate is None and is_idle and "'now'" not in case.statement)


def list_view_mismatches(comparison, case):
    def run_statement(statement, connection=comparison.connection):
        # PostgreSQL reports other modifiers for a constant than for its literal.
        outcome = execute_case(connection, dataclasses.replace(
            case, statement=statement, compares_modifiers=connection is comparison.connection,
            is_unordered=not case.is_ordered(), is_binary=False))
        outcome.columns = [column[1:] for column in outcome.columns]
        return outcome

    def compare_outcomes(label, actual, expected):
        if actual != expected:
            mismatches.extend([label, *describe_difference(actual, expected)])

    def print_view(name, query):
        outcome = run_statement(f"CREATE VIEW {name} AS {query.rstrip(';')}\n; "
                                f"SELECT pg_get_viewdef('{name.split()[0]}'::regclass)")
        if outcome.sqlstate is None:
            return outcome.rows[0][0].decode()
        if not EXPECTED_REFUSAL.search(outcome.message):
            mismatches.append(f"CREATE VIEW {name}: {outcome.sqlstate} {outcome.message}")

    mismatches = []
    first_outcome = run_statement(case.statement)
    if run_statement(case.statement) != first_outcome:
        return []  # It reads a volatile view.
    names = [f"c{index}" for index in range(len(first_outcome.columns))]
    column_list = f" ({', '.join(names)})" if names else ""
    text = print_view("public.of_query" + column_list, case.statement)
    if text is None:
        return mismatches
    expected = run_statement(case.statement)
    compare_outcomes(f"text: {text}", run_statement(text), expected)
    expected.rows.sort(key=repr)
    compare_outcomes(f"view: {text}", run_statement("TABLE public.of_query"), expected)
    reference = comparison.reference_connection
    compare_outcomes(f"text in PostgreSQL: {text}", run_statement(text, reference),
                     run_statement(case.statement, reference))
    # The text must not grow with each restore.
    second_text = print_view("public.of_text", text)
    run_statement("DROP VIEW public.of_text")
    if second_text not in (text, None) and print_view("public.of_text", second_text) != second_text:
        mismatches += [f"first text: {text}", f"second text: {second_text}"]
    assert run_statement("DROP VIEW IF EXISTS public.of_query, public.of_text").sqlstate is None
    return mismatches


def run_unchecked(comparison, case):
    """Leaves the comparison of the statement itself to test_differential.py."""
    mismatch_count = len(comparison.mismatches)
    outcome = comparison.run_case(case)
    del comparison.mismatches[mismatch_count:]
    return outcome


def run_case_with_view(comparison, case):
    """Also makes a view of the statement if that is possible. Returns whether it was."""
    if not can_be_view(case, run_unchecked(comparison, case)):
        return False
    if mismatches := list_view_mismatches(comparison, case):
        comparison.mismatches.append(
            "\n    ".join([f"{case.location}: {case.statement}", *mismatches]))
    return True


@pytest.fixture(scope="module")
def cluster_url(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), groups=2, coordinators=1) as cluster:
        yield cluster.get_urls()[0]


@pytest.fixture(scope="module")
def reference_url(postgresql_url):
    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        connection.execute("CREATE DATABASE views TEMPLATE template0 LC_CTYPE 'C.UTF-8'")
    return psycopg.conninfo.make_conninfo(postgresql_url, dbname="views")


# A view cannot read a temporary table.
@pytest.mark.parametrize("path", [path for path in CASE_FILES if path.stem != "temporary_tables"],
                         ids=lambda path: path.stem)
def test_views_of_case_file(path, cluster_url, reference_url):
    with compare_sessions(cluster_url, reference_url, "hashed") as comparison:
        for _, variants in itertools.groupby(read_cases(path), lambda case: case.location):
            cases = list(variants)
            sample = random.Random(0).sample(range(len(cases)), min(len(cases), VARIANT_COUNT))
            for index, case in enumerate(cases):
                if index in sample:
                    run_case_with_view(comparison, case)
                elif not case.statement.lower().startswith("select"):
                    run_unchecked(comparison, case)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_views_of_random_queries(seed, cluster_url, reference_url):
    generator = QueryGenerator(seed)
    with compare_sessions(cluster_url, reference_url, "hashed") as comparison:
        for statement in generator.generate_setup():
            assert comparison.run_case(Case("setup", statement)).sqlstate is None
        view_count = 0
        while view_count < QUERIES_PER_SEED:
            statements = generator.generate_statements()
            if all(map(comparison.is_plannable, statements)):
                for statement in statements:
                    case = Case(f"view {view_count}", statement, compares_modifiers=False)
                    view_count += run_case_with_view(comparison, case)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT a FROM t UNION SELECT b FROM t",
        "SELECT a FROM t UNION ALL SELECT b FROM t",
        'SELECT unnest(ARRAY[1, 2]) FROM t WHERE a COLLATE "C" < b COLLATE "POSIX"',
    ],
)
def test_only_a_restore_accepts_a_view_with_conflicting_collations(query, cluster_url):
    with psycopg.connect(cluster_url) as connection, connection.transaction(force_rollback=True):
        connection.execute("CREATE SCHEMA collations; SET search_path = collations")
        connection.execute('CREATE TABLE t (a text COLLATE "C", b text COLLATE "POSIX")')
        connection.execute("INSERT INTO t VALUES ('a', 'b')")
        with pytest.raises(psycopg.ProgrammingError, match="collation"), connection.transaction():
            connection.execute(f"CREATE VIEW v AS {query}")
        connection.execute("SET check_function_bodies = off")
        connection.execute(f"CREATE VIEW v AS {query}")
        assert connection.execute("TABLE v").rowcount == 2
