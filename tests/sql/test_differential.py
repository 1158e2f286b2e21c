import contextlib
import functools
import os
import re
from pathlib import Path

import psycopg
import pytest

from access_path_generator import AccessPathGenerator
from case_file import Case, read_cases
from containment_generator import ContainmentGenerator
from differential import compare_sessions, execute_case
from foreign_key_generator import ForeignKeyGenerator
from query_generator import QueryGenerator
from support.cluster import run_cluster, wait_until

CASE_FILES = sorted(Path(__file__).with_name("cases").glob("*.sql"))
TOPOLOGIES = [
    (1, "hashed"),
    (3, "hashed"),
    (3, "replicated"),
    (3, "odd_replicated"),
    (3, "parallel"),
    (8, "hashed"),
    (8, "even_replicated"),
]
SEED_COUNT = int(os.environ.get("SNAPSHARD_QUERY_SEEDS", 2))
QUERIES_PER_SEED = 300
SCHEMAS_PER_SEED = 30
STATEMENTS_PER_SCHEMA = 12
INSERTION_ORDER_COUNT = 40
ACCESS_PATH_STATEMENT_COUNT = 250
ACCESS_PATH_PATTERNS = {
    "IS NULL": r"Index Scan.* IS NULL",
    "several lists": r"Index Scan.*ANY.*ANY",
    "ranges of an OR": r"(?s)Append.*Index Scan[^=\n]*[<>]",
    "order prefix": r"Incremental Sort",
    "order by an expression": r"using by_expression",
}
SAMPLED_PATH_PATTERNS = {
    "LIKE with a parameter": r"Index Scan.*pattern bound",
    "IS NOT NULL": r"Index Scan.* IS NOT NULL",
    "partial index for a parameter": r"using partial_index",
    "optional filter": r"Index Scan.*: (id = \$1|label = \$2)",
    "page of groups": r"(?s)Limit.*Sorted Aggregate: count\(\*\), sum\(id\).*Index Scan",
}


def create_group_marker(group_count):
    """One worker runs the tests that share a cluster."""
    return pytest.mark.xdist_group(f"differential_{group_count}")


def list_file_parameters():
    for path in CASE_FILES:
        has_tables = "create table" in path.read_text().lower()
        for group_count, layout in TOPOLOGIES if has_tables else TOPOLOGIES[:1]:
            yield pytest.param(path, group_count, layout, id=f"{path.stem}-{group_count}-{layout}",
                               marks=create_group_marker(group_count))


@pytest.fixture(scope="module")
def get_cluster_url(tmp_path_factory):
    """Returns a function of the group count, which starts each cluster on first use."""
    with contextlib.ExitStack() as stack:

        @functools.cache
        def get_url(group_count):
            directory = tmp_path_factory.mktemp("cluster")
            cluster = stack.enter_context(
                run_cluster(directory, groups=group_count, coordinators=1)
            )
            return cluster.get_urls()[0]

        yield get_url


@pytest.fixture(scope="module")
def reference_url(postgresql_url):
    """A database that, like Snapshard, sorts bytewise and knows the case of Unicode letters."""
    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        connection.execute("CREATE DATABASE reference TEMPLATE template0 LC_CTYPE 'C.UTF-8'")
    return psycopg.conninfo.make_conninfo(postgresql_url, dbname="reference")


@pytest.mark.parametrize("path, group_count, layout", list_file_parameters())
def test_case_file(path, group_count, layout, get_cluster_url, reference_url):
    with compare_sessions(get_cluster_url(group_count), reference_url, layout) as comparison:
        for case in read_cases(path):
            comparison.run_case(case)


@pytest.mark.parametrize("group_count, layout", [
    pytest.param(group_count, layout, marks=create_group_marker(group_count))
    for group_count, layout in TOPOLOGIES
])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_queries(seed, group_count, layout, get_cluster_url, reference_url):
    generator = QueryGenerator(seed)
    with compare_sessions(get_cluster_url(group_count), reference_url, layout) as comparison:
        for statement in generator.generate_setup():
            assert comparison.run_case(Case("setup", statement)).sqlstate is None
        outcomes = []
        while len(outcomes) < QUERIES_PER_SEED:
            statements = generator.generate_statements()
            # PostgreSQL cannot plan a FULL JOIN whose condition it has simplified to a constant.
            if all(map(comparison.is_plannable, statements)):
                for statement in statements:
                    # The modifier that PostgreSQL reports depends on its constant folding.
                    case = Case(f"query {len(outcomes)}", statement, compares_modifiers=False)
                    outcomes.append(comparison.run_case(case))
        # Equal errors or empty results would compare nothing.
        assert sum(bool(outcome.rows) for outcome in outcomes) > QUERIES_PER_SEED / 3


def read_plan(connection, case):
    values = [None if value is None else value.encode() for value in case.parameters or []]
    result = connection.exec_params(f"EXPLAIN {case.statement}".encode(), values)
    return "".join(f"{result.get_value(row, 0).decode()}\n" for row in range(result.ntuples))


@pytest.mark.parametrize("group_count, layout, statistics", [
    pytest.param(group_count, *options, marks=create_group_marker(group_count))
    for group_count, *options in [(1, "hashed", "missing"), (3, "hashed", "missing"),
                                  (3, "replicated", "missing"), (3, "parallel", "current"),
                                  (1, "hashed", "wrong"), (3, "hashed", "wrong")]
])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_access_paths(seed, group_count, layout, statistics, get_cluster_url, reference_url):
    """The table is too small for statistics, except in the layout "parallel".

    Wrong statistics describe other rows, which are deleted once they have been sampled.
    """
    generator = AccessPathGenerator(f"{seed} {group_count} {layout}")
    with compare_sessions(get_cluster_url(group_count), reference_url, layout) as comparison:

        def run_setup(*statements):
            for statement in statements:
                assert comparison.run_case(Case("setup", statement)).sqlstate is None

        is_partitioned = seed % 2 == 1 and layout != "replicated"
        run_setup(*generator.generate_setup(is_partitioned), generator.generate_rows())
        cases = [generator.generate_case() for _ in range(ACCESS_PATH_STATEMENT_COUNT)]
        patterns = dict(ACCESS_PATH_PATTERNS)
        if layout == "hashed" and statistics == "missing":
            patterns["global index"] = r"Global Index Scan.* using declared_"
        if statistics == "wrong":
            run_setup("DELETE FROM entries", generator.generate_unrelated_rows())
            wait_until(lambda: "estimated rows" in read_plan(comparison.connection, cases[0]))
            patterns.update(SAMPLED_PATH_PATTERNS)
        plans = [read_plan(comparison.connection, case) for case in cases]
        if statistics == "wrong":
            run_setup("DELETE FROM entries", generator.generate_rows())
        for case in cases:
            assert comparison.run_case(case).sqlstate is None, case.statement
    unused_paths = {name for name, pattern in patterns.items()
                    if not any(re.search(pattern, plan) for plan in plans)}
    assert not unused_paths


@pytest.mark.parametrize("group_count, layout", [
    pytest.param(group_count, layout, marks=create_group_marker(group_count))
    for group_count, layout in [(1, "hashed"), (3, "hashed"), (3, "replicated"), (3, "parallel")]
])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_containment(seed, group_count, layout, get_cluster_url, reference_url):
    generator = ContainmentGenerator(f"{seed} {group_count} {layout}")
    with compare_sessions(get_cluster_url(group_count), reference_url, layout) as comparison:
        for statement in generator.generate_setup(seed % 2 == 1 and layout != "replicated"):
            assert comparison.run_case(Case("setup", statement)).sqlstate is None
        plans = ""
        for case in (generator.generate_case() for _ in range(ACCESS_PATH_STATEMENT_COUNT)):
            plans += read_plan(comparison.connection, case)
            assert comparison.run_case(case).sqlstate is None, case.statement
    if layout != "parallel":  # There, statistics may prefer a table scan.
        assert set(re.findall(r"using (by_\w+)", plans)) == {
            "by_body", "by_path", "by_arrays", "by_member"}


def execute_and_roll_back(connection, statement):
    outcome = execute_case(connection, Case("", f"BEGIN; {statement}"))
    connection.exec_(b"ROLLBACK")
    return outcome


def is_allowed_removal_error(reference, outcome):
    """Returns whether outcome is a 23503 for a reference that a pending action would remove.

    Its key sets the removed value as the default.
    """
    names = re.fullmatch(r'update or delete .* constraint "(.*)" on table "(.*)"', outcome.message)
    if not names:
        return False
    result = execute_case(reference, Case("", f"""
        SELECT FROM pg_constraint key
        WHERE conname = '{names[1]}' AND conrelid = '{names[2]}'::regclass AND (
            'd' IN (confdeltype, confupdtype) AND '{outcome.detail}' LIKE '%=(' || (
                SELECT string_agg(pg_get_expr(adbin, adrelid), ', ' ORDER BY adnum)
                FROM pg_attrdef WHERE adrelid = conrelid AND adnum = ANY (conkey)) || ')%')"""))
    return bool(result.rows)


@pytest.mark.parametrize("group_count, layout", [
    pytest.param(group_count, layout, marks=create_group_marker(group_count))
    for group_count, layout in [(3, "hashed"), (3, "odd_replicated")]
])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_foreign_keys(seed, group_count, layout, get_cluster_url, reference_url):
    """PostgreSQL must have the same outcome for at least one insertion order of the rows.

    It also checks a changed reference between two actions, at a time that its manual leaves open.
    Snapshard may succeed instead, with rows that satisfy all keys.
    """
    with compare_sessions(get_cluster_url(group_count), reference_url, layout) as comparison:
        reference = comparison.reference_connection
        for schema_seed in range(seed * SCHEMAS_PER_SEED, (seed + 1) * SCHEMAS_PER_SEED):
            generator = ForeignKeyGenerator(schema_seed)
            for statement in generator.generate_setup().split("; "):
                assert comparison.run_case(Case("setup", statement)).sqlstate is None
            for _ in range(STATEMENTS_PER_SCHEMA):
                statement = generator.generate_statement()
                actual = execute_and_roll_back(comparison.connection, statement)
                expected = execute_and_roll_back(reference, statement)
                if actual == expected:
                    continue
                if actual.sqlstate is None and expected.message.startswith("insert or update"):
                    validation = generator.generate_validation(actual.rows)
                    assert execute_and_roll_back(reference, validation).sqlstate is None
                    continue
                if is_allowed_removal_error(reference, actual):
                    continue
                for order_seed in range(INSERTION_ORDER_COUNT):
                    reference.exec_(generator.generate_setup(order_seed).encode())
                    if execute_and_roll_back(reference, statement) == actual:
                        break
                else:
                    comparison.mismatches.append(
                        f"{generator.generate_setup()}\n{statement}\n{actual=}\n{expected=}"
                    )
                reference.exec_(generator.generate_setup().encode())
