"""Applications without a retry loop. isolation/read_committed.txt has the interleavings."""

import concurrent.futures
import random

import psycopg
import pytest

CLIENT_COUNT = 8
OPTIONS = r"-c default_transaction_isolation=read\ committed"


def run_clients(cluster, run_transaction, transaction_count=40):
    """Returns the results of run_transaction(connection, index), for all clients."""
    urls = cluster.get_urls()

    def run_client(client_index):
        results = []
        with psycopg.connect(urls[client_index % len(urls)], options=OPTIONS) as connection:
            for index in range(transaction_count):
                results.append(run_transaction(connection, index))
                connection.commit()
        return results

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        return sum(executor.map(run_client, range(CLIENT_COUNT)), [])


def test_ledger_that_locks_its_accounts_in_order(cluster, connection):
    connection.execute("""
        CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0));
        CREATE TABLE entries (id serial PRIMARY KEY, account int REFERENCES accounts, amount int);
        INSERT INTO accounts SELECT generate_series(0, 4), 10""")

    def transfer(client, index):
        ids = random.sample(range(5), 2)
        query = "SELECT * FROM accounts WHERE id = ANY(%s::int[]) ORDER BY id FOR UPDATE"
        balances = {}
        for locked_ids in random.choice([[ids], [[id] for id in sorted(ids)]]):
            balances.update(client.execute(query, [locked_ids]))
        amount = min(balances[ids[0]], index)
        for id, change in zip(ids, (-amount, amount)):
            client.execute("UPDATE accounts SET balance = %s WHERE id = %s",
                           (balances[id] + change, id))
            client.execute("INSERT INTO entries VALUES (DEFAULT, %s, %s)", (id, change))
        return client.execute("SELECT sum(balance) FROM accounts").fetchone()

    assert set(run_clients(cluster, transfer)) == {(50,)}
    assert connection.execute("""
        SELECT id FROM accounts a
        WHERE balance <> 10 + (SELECT sum(amount) FROM entries WHERE account = a.id)
    """).fetchall() == []


@pytest.mark.parametrize("wait_policy", ["SKIP LOCKED", ""])
def test_each_job_goes_to_one_worker(cluster, connection, wait_policy):
    connection.execute("""DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id int PRIMARY KEY);
                          INSERT INTO jobs SELECT generate_series(1, 400)""")
    statement = f"""DELETE FROM jobs WHERE id =
        (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE {wait_policy}) RETURNING id"""
    ids = run_clients(cluster, lambda client, _: client.execute(statement).fetchone()[0])
    assert len(set(ids)) == len(ids)


def test_racing_requests_agree_on_an_idempotency_key(cluster, connection):
    connection.execute("CREATE TABLE payments (id serial PRIMARY KEY, request_key int UNIQUE)")

    def pay(client, key):
        client.execute("INSERT INTO payments VALUES (DEFAULT, %s) ON CONFLICT DO NOTHING", (key,))
        return client.execute("SELECT * FROM payments WHERE request_key = %s", (key,)).fetchone()

    assert set(run_clients(cluster, pay)) == set(connection.execute("TABLE payments"))


@pytest.mark.parametrize("referenced_column", ["id", "code"])
def test_copy_needs_no_second_run(cluster, connection, referenced_column):
    connection.execute(f"""
        DROP TABLE IF EXISTS children, parents;
        CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE);
        CREATE TABLE children (id int PRIMARY KEY, name text UNIQUE,
                               parent int REFERENCES parents ({referenced_column}));
        INSERT INTO children VALUES (1, 'a')""")
    with psycopg.connect(cluster.get_urls()[1], options=OPTIONS) as client:
        with client.cursor().copy("COPY children FROM STDIN") as copy:
            connection.execute("DELETE FROM children; INSERT INTO parents VALUES (7, 7)")
            copy.write_row((1, "a", 7))
    assert connection.execute("TABLE children").fetchall() == [(1, "a", 7)]


def test_repeated_statement_spills_its_rows_again(cluster, connection):
    connection.execute("""CREATE TABLE batches (id int PRIMARY KEY, count int);
        CREATE TABLE lines (id int PRIMARY KEY); INSERT INTO batches VALUES (1, 0)""")
    statement = """
        WITH batch AS (UPDATE batches SET count = count + 1 RETURNING count)
        INSERT INTO lines SELECT count * 20000 + generate_series(1, 20000) FROM batch"""
    row_counts = run_clients(cluster, lambda client, _: client.execute(statement).rowcount, 1)
    assert row_counts == [20000] * CLIENT_COUNT
    assert connection.execute("SELECT count(*) FROM lines").fetchone() == (sum(row_counts),)


@pytest.mark.parametrize("key", ["(name) WHERE NOT is_done", "(lower(name))"])
def test_upserts_on_partial_or_expression_index_do_not_deadlock(cluster, connection, key):
    connection.execute(f"""
        DROP TABLE IF EXISTS unique_jobs;
        CREATE TABLE unique_jobs (id serial PRIMARY KEY, name text, is_done bool, call_count int);
        CREATE UNIQUE INDEX ON unique_jobs {key}""")
    upsert = f"""INSERT INTO unique_jobs VALUES (DEFAULT, %s, false, 1) ON CONFLICT {key}
                 DO UPDATE SET name = excluded.name, call_count = unique_jobs.call_count + 1"""
    run_clients(cluster, lambda client, index: client.execute(upsert, [str(index // 10)]))
    counts = connection.execute("SELECT call_count FROM unique_jobs").fetchall()
    assert counts == [(10 * CLIENT_COUNT,)] * 4
