"""A minimal table of accounts, and transfers between them while a test disturbs the cluster."""

import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.cluster import wait_until

ACCOUNT_COUNT = 200
INITIAL_BALANCE = 1000


def create_accounts(connection):
    """Returns what read_totals() must return."""
    connection.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)")
    connection.execute("CREATE TABLE transfers (id bigint PRIMARY KEY)")
    rows = ", ".join(f"({index}, {INITIAL_BALANCE})" for index in range(ACCOUNT_COUNT))
    connection.execute(f"INSERT INTO accounts VALUES {rows}")
    return ACCOUNT_COUNT, ACCOUNT_COUNT * INITIAL_BALANCE


def read_totals(connection):
    return connection.execute("SELECT count(*), sum(balance) FROM accounts").fetchone()


class TransferLoad:
    """Clients that reconnect to any coordinator. Any error but a retryable one fails the test."""

    def __init__(self, urls):
        self.urls = urls
        self.transfer_ids = itertools.count()
        self.acknowledged_ids = set()
        self.unknown_ids = set()  # COMMIT got no definite answer.
        self.stop_event = threading.Event()
        self.clients = []

    def wait_for_commits(self, commit_count=20):
        target_count = len(self.acknowledged_ids) + commit_count
        wait_until(lambda: len(self.acknowledged_ids) >= target_count
                   or any(client.done() for client in self.clients))

    def run_client(self, seed):
        generator = random.Random(seed)
        while not self.stop_event.is_set():
            try:
                connection = psycopg.connect(generator.choice(self.urls))
            except psycopg.OperationalError:
                time.sleep(0.02)
                continue
            with contextlib.closing(connection):
                while not connection.closed and not self.stop_event.is_set():
                    self.transfer(connection, *generator.sample(range(ACCOUNT_COUNT), 2))

    def transfer(self, connection, source, target):
        transfer_id = next(self.transfer_ids)
        is_committing = False
        try:
            connection.execute("UPDATE accounts SET balance = balance - 1 WHERE id = %s", [source])
            connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = %s", [target])
            connection.execute("INSERT INTO transfers VALUES (%s)", [transfer_id])
            is_committing = True
            connection.commit()
            self.acknowledged_ids.add(transfer_id)
        except psycopg.OperationalError as error:
            assert error.sqlstate in (None, "40001", "40P01", "57P01", "57P03"), error
            if is_committing and error.sqlstate is None:
                self.unknown_ids.add(transfer_id)
            with contextlib.suppress(psycopg.OperationalError):
                connection.rollback()


@contextlib.contextmanager
def run_transfers(cluster, client_count=4):
    """Yields a running TransferLoad, and then checks its record against the stored rows."""
    expected_totals = create_accounts(cluster.connect())
    load = TransferLoad(cluster.get_urls())
    with ThreadPoolExecutor(client_count) as executor:
        load.clients = [executor.submit(load.run_client, seed) for seed in range(client_count)]
        try:
            load.wait_for_commits()
            yield load
            load.wait_for_commits()
        finally:
            load.stop_event.set()
    for client in load.clients:
        client.result()
    connection = cluster.connect()
    stored_ids = {row[0] for row in connection.execute("SELECT id FROM transfers")}
    assert stored_ids - load.unknown_ids == load.acknowledged_ids
    assert read_totals(connection) == expected_totals
