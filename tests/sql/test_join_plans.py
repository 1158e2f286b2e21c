"""Joins of tables that are large enough for row counts to change their plans."""

import contextlib
import os
import random
import re
from pathlib import Path

import pytest

from case_file import Case
from differential import compare_sessions

SEED_COUNT = int(os.environ.get("SNAPSHARD_QUERY_SEEDS", 2))
QUERIES_PER_SEED = 60
ROW_COUNTS = {"large": 30000, "medium": 9000, "small": 700, "tiny": 12}
FILTERS = ["{}.kind = 3", "{}.kind < 20", "{}.kind <> 5", "{}.id < 400", "{}.label = 'v7'",
           "{}.large_id IS NOT NULL", "{}.id = 77", "{}.kind = 99"]
FINANCE_REPORTS = Path(__file__).parents[2] / "benchmarks/finance_reports.sql"


def generate_setup():
    """Each table references all four, with NULLs and missing keys, and indexes half of them."""
    for index, (table, row_count) in enumerate(ROW_COUNTS.items()):
        columns = ", ".join(f"{name}_id bigint" for name in ROW_COUNTS)
        values = ", ".join(f"nullif(g * {7 + 6 * index} % {count + count // 9}, 5)"
                           for count in ROW_COUNTS.values())
        yield f"CREATE TABLE {table} (id int PRIMARY KEY, kind int, label text, {columns})"
        yield (f"INSERT INTO {table} SELECT g, g % 47, 'v' || g % 31, {values}"
               f" FROM generate_series(1, {row_count}) g")
        for name in list(ROW_COUNTS)[index % 2::2]:
            yield f"CREATE INDEX ON {table} ({name}_id)"
        yield f"ANALYZE {table}"


def generate_join(generator):
    """Returns a query in which at most one join multiplies rows."""
    tables = {"t0": generator.choice(list(ROW_COUNTS))}
    source, conditions, is_multiplied = f"{tables['t0']} t0", ["true"], False
    for alias in ["t1", "t2", "t3", "t4"][:generator.randint(1, 4)]:
        table, other = generator.choice(list(ROW_COUNTS)), generator.choice(list(tables))
        condition = generator.choice([f"{alias}.id = {other}.{table}_id"] * 3 + [
            f"{alias}.id = {other}.id", f"{alias}.id = {other}.{table}_id + 1"])
        if not is_multiplied and (len(tables) == 1 or tables[other] == "large"):
            if is_multiplied := generator.random() < 0.5:
                condition = f"{alias}.{tables[other]}_id = {other}.id"
        if generator.random() < 0.2:
            condition += f" AND {alias}.kind >= {other}.kind"
        if generator.random() < 0.4:
            condition += " AND " + generator.choice(FILTERS).format(alias)
        kind = generator.choice(["JOIN"] * 5 + ["LEFT JOIN"] * 2 + [
            "RIGHT JOIN", "FULL JOIN", "EXISTS", "NOT EXISTS"])
        if kind.endswith("EXISTS"):
            conditions.append(f"{kind} (SELECT FROM {table} {alias} WHERE {condition})")
        else:
            source += f" {kind} {table} {alias} ON {condition}"
            tables[alias] = table
    if generator.random() < 0.4:
        conditions.append(generator.choice(FILTERS).format(generator.choice(list(tables))))
    rows = f"FROM {source} WHERE {' AND '.join(conditions)}"
    ids = [f"{alias}.id" for alias in tables]
    key = generator.choice(list(tables))
    sums = ", ".join(f"sum({column})" for column in ids)
    return generator.choice([
        f"SELECT count(*), {sums} {rows}",
        f"SELECT {key}.label, count(*), {sums} {rows} GROUP BY 1",
        f"SELECT count(*), sum(c * c) FROM (SELECT count(*) c {rows} GROUP BY {key}.id) s",
        f"SELECT count(DISTINCT {key}.id) {rows}",
        f"SELECT {', '.join(ids)} {rows} ORDER BY {key}.id, {', '.join(ids)} LIMIT 20",
        f"SELECT (SELECT count(*) {rows}), EXISTS (SELECT {rows})",
    ])


def explain_query(comparison, query):
    result = comparison.connection.exec_(f"EXPLAIN {query}".encode())
    return "\n".join(result.get_value(row, 0).decode() for row in range(result.ntuples))


@contextlib.contextmanager
def compare_after_setup(cluster, postgresql_url, statements, layout="hashed"):
    with compare_sessions(cluster.get_urls()[0], postgresql_url, layout) as comparison:
        for statement in ["SET jit = off", *statements]:
            assert comparison.run_case(Case("setup", statement)).sqlstate is None
        yield comparison


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_joins(cluster, postgresql_url, seed):
    generator = random.Random(seed)
    layout = "even_replicated" if seed % 4 == 3 else "hashed"
    with compare_after_setup(cluster, postgresql_url, generate_setup(), layout) as comparison:
        broadcast_count = 0
        for index in range(QUERIES_PER_SEED):
            query = generate_join(generator)
            broadcast_count += "Broadcast Rows" in explain_query(comparison, query)
            # With the least memory, most broadcasts are too large, and the fallback runs.
            for work_mem in ("64MB", "64kB"):
                comparison.connection.exec_(f"SET work_mem = '{work_mem}'".encode())
                assert comparison.run_case(Case(f"query {index}", query)).sqlstate is None
        assert broadcast_count >= (QUERIES_PER_SEED / 10 if layout == "hashed" else 0)


def test_finance_reports(cluster, postgresql_url):
    lines = FINANCE_REPORTS.read_text().replace(":count", "2000").splitlines()
    setup = [line for line in lines if not line.startswith(("--", "SELECT"))]
    with compare_after_setup(cluster, postgresql_url, setup) as comparison:
        for query in (line for line in lines if line.startswith("SELECT")):
            assert comparison.run_case(Case("report", query)).sqlstate is None


def test_a_prepared_join_follows_its_row_counts(connection):
    connection.execute("""
        CREATE TABLE sales (id int PRIMARY KEY, store_id int);
        CREATE TABLE stores (id int PRIMARY KEY);
        INSERT INTO stores SELECT generate_series(1, 100);
        INSERT INTO sales VALUES (0, 1);
        PREPARE report AS SELECT count(*) FROM sales JOIN stores s ON s.id = store_id""")
    connection.execute("ANALYZE sales, stores")

    def explain_report():
        return str(connection.execute("EXPLAIN ANALYZE EXECUTE report").fetchall())

    assert "Broadcast" not in explain_report()
    connection.execute("INSERT INTO sales SELECT g, g % 100 FROM generate_series(1, 50000) g")
    connection.execute("ANALYZE sales")
    # Only the partial counts of the three groups reach the coordinator.
    assert re.search(r"Remote on all 3 shards \(actual rows=3 .*Broadcast Rows", explain_report())


@pytest.mark.parametrize("divisor, expected_method", [(1, "Hash Join"), (5000, "Index Lookup")])
def test_the_actual_left_rows_decide_the_only_method(connection, divisor, expected_method):
    connection.execute("""
        CREATE TABLE IF NOT EXISTS links (id int PRIMARY KEY, next_id int);
        INSERT INTO links SELECT g, g + 1 FROM generate_series(1, 150000) g ON CONFLICT DO NOTHING
    """)
    connection.execute("ANALYZE links")
    plan = connection.execute("EXPLAIN ANALYZE SELECT count(*) FROM links a LEFT JOIN links b"
                              f" ON b.id = a.next_id WHERE a.id % {divisor} < 1").fetchall()
    methods = re.findall(r"(Hash \w* ?Join|Index Lookup)[^(]*\(actual", str(plan))
    assert [method.replace(" Left", "") for method in methods] == [expected_method], plan
