"""Foreign keys and unique keys under concurrent writers."""

import collections
import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from test_isolation import read_scenarios, run_scenario

SCHEMA = """
DROP TABLE IF EXISTS children, dependents, parents;
CREATE TABLE parents (id int PRIMARY KEY, code text UNIQUE, balance int) {distribution};
CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents);
CREATE TABLE dependents (
    id int PRIMARY KEY, code text REFERENCES parents (code) ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO parents VALUES (1, 'a'), (2, 'b'), (3, 'c');
"""
SCENARIOS = read_scenarios("constraints.txt")
REPLICATED_SCENARIOS = read_scenarios("replicated_constraints.txt") + SCENARIOS
STATEMENTS = [
    "INSERT INTO parents VALUES ({0}, '{1}') ON CONFLICT DO NOTHING",
    "INSERT INTO parents VALUES ({0}, '{1}') ON CONFLICT (code) DO UPDATE SET id = excluded.id",
    "UPDATE parents SET code = '{1}' WHERE id = {0}",
    "DELETE FROM parents WHERE id = {0}",
    "INSERT INTO children VALUES ({0}, {1})",
    "DELETE FROM children WHERE parent_id = {0}",
    "INSERT INTO dependents VALUES ({0}, '{1}') ON CONFLICT (id) DO UPDATE SET code = '{1}'",
]
# The expressions keep the planner from answering through the indexes that are being checked.
VIOLATION_COUNT_QUERY = """
SELECT (SELECT count(*) FROM children WHERE parent_id NOT IN (SELECT id + 0 FROM parents))
     + (SELECT count(*) FROM dependents WHERE code NOT IN (SELECT code || '' FROM parents))
     + (SELECT count(*) - count(DISTINCT code) FROM parents)
     + (SELECT count(*) FROM parents p
        WHERE (SELECT id FROM parents WHERE code = p.code) IS DISTINCT FROM id)
"""
WRITER_COUNT = 6
STATEMENTS_PER_WRITER = 300


def create_schema(url, distribution):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA.format(distribution=distribution))


@pytest.mark.parametrize("steps", SCENARIOS)
def test_scenario(cluster, steps):
    create_schema(cluster.get_urls()[0], "")
    run_scenario(cluster.get_urls(), steps)


@pytest.mark.parametrize("steps", REPLICATED_SCENARIOS)
def test_scenario_with_replicated_parents(cluster, steps):
    create_schema(cluster.get_urls()[0], "DISTRIBUTE BY REPLICATION")
    run_scenario(cluster.get_urls(), steps)


@pytest.mark.parametrize("steps", SCENARIOS)
def test_postgresql_gives_the_expected_results(postgresql_url, steps):
    create_schema(postgresql_url, "")
    run_scenario([postgresql_url], steps)


@pytest.mark.parametrize("distribution", ["", "DISTRIBUTE BY REPLICATION"])
def test_no_snapshot_shows_a_violation(cluster, distribution):
    urls = cluster.get_urls()
    create_schema(urls[0], distribution)

    def run_writer(seed):
        generator = random.Random(seed)
        changed_counts = collections.Counter()
        with psycopg.connect(urls[seed % len(urls)], autocommit=True) as connection:
            for _ in range(STATEMENTS_PER_WRITER):
                template = generator.choice(STATEMENTS)
                statement = template.format(generator.randrange(8), generator.randrange(8))
                try:
                    changed_counts[template] += connection.execute(statement).rowcount
                except psycopg.Error as error:
                    assert error.sqlstate in ("23503", "23505", "40001"), statement
                assert connection.execute(VIOLATION_COUNT_QUERY).fetchone() == (0,)
        return changed_counts

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        changed_counts = sum(pool.map(run_writer, range(WRITER_COUNT)), collections.Counter())
    assert set(changed_counts) == set(STATEMENTS)
