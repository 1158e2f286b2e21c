"""MERGE under concurrency. tests/sql compares its results with PostgreSQL's."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

CLIENT_COUNT = 4
STATEMENT_COUNT = 25
# The chosen clause depends on the row's version.
STATEMENT = """MERGE INTO counters USING generate_series(1, 5) n ON id = n
               WHEN MATCHED AND first_count = second_count
                   THEN UPDATE SET first_count = first_count + 1
               WHEN MATCHED THEN UPDATE SET second_count = second_count + 1"""


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("is_whole", [False, True])
def test_concurrent_statements_choose_clauses_by_the_version_that_they_change(
        cluster, connection, level, is_whole):
    connection.execute(
        "DROP TABLE IF EXISTS counters;"
        "CREATE TABLE counters (id int PRIMARY KEY, first_count int, second_count int);"
        "INSERT INTO counters SELECT generate_series(1, 5), 0, 0")

    def run_statements(index):
        with cluster.connect(index % 2) as client:
            client.execute(f"SET default_transaction_isolation = '{level}'")
            client.autocommit = is_whole
            commit_count = 0
            while commit_count < STATEMENT_COUNT:
                try:
                    assert client.execute(STATEMENT).rowcount == 5
                    client.commit()
                    commit_count += 1
                except psycopg.errors.SerializationFailure:
                    assert level == "REPEATABLE READ" and not is_whole
                    client.rollback()

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(run_statements, range(CLIENT_COUNT)))
    expected_count = CLIENT_COUNT * STATEMENT_COUNT // 2
    assert connection.execute("SELECT DISTINCT first_count, second_count FROM counters"
                              ).fetchall() == [(expected_count, expected_count)]
