"""A ledger application: equal results on PostgreSQL, and its invariants under concurrency."""

import collections
import concurrent.futures
import datetime
import os
import random
import signal
import threading
from decimal import Decimal

import psycopg
import pytest

from ledger import application
from ledger.application import Payment, retry_on_conflict
from support.cluster import kill_processes, wait_until

ACCOUNT_COUNT = 12
FIRST_BOOKING = datetime.datetime(2024, 1, 31, 23, 30, tzinfo=datetime.timezone.utc)
PAYMENT_FORMS = [application.pay_in_statement, application.pay_in_pipeline]
# A spreadsheet writes a byte order mark, CRLF, and quotes only where they are needed.
BANK_CSV = (
    "\ufeffReference;Amount;Date;Note\r\n"
    'payment-1;12.50;2024-02-01;"Müller; ""GmbH""\nsecond line"\r\n'
    "unknown;1E+2;2/29/2024;\r\n"
).encode()
INDEX_QUERY = "SELECT to_regclass('entries_by_payment')"
VIOLATION_QUERIES = {
    "balance differs from entries": "SELECT * FROM reconciliation WHERE difference <> 0",
    "payment without two entries": """
        SELECT idempotency_key FROM payments LEFT JOIN entries e ON payment_key = idempotency_key
        GROUP BY 1 HAVING count(e.amount) <> 2 OR sum(e.amount) <> 0""",
    "duplicate email": "SELECT lower(email) FROM customers GROUP BY 1 HAVING count(*) > 1",
    "duplicate IBAN": "SELECT iban || '' FROM accounts GROUP BY 1 HAVING count(*) > 1",
    "account without customer": "SELECT customer_id FROM accounts EXCEPT SELECT id FROM customers",
}


def create_accounts(connection):
    for index in range(ACCOUNT_COUNT):
        email = f"{'User' if index % 2 else 'user'}{index % 5}@example.com"
        tier = "business" if index % 3 else "private"
        yield application.open_account(connection, email, tier, f"DE{index:04}", Decimal(500))


def generate_payment(number):
    generator = random.Random(number)
    source_id, target_id = generator.sample(range(1, ACCOUNT_COUNT + 1), 2)
    amount = Decimal(generator.randrange(1, 30_000)) / 100
    booked_at = FIRST_BOOKING + datetime.timedelta(hours=13 * number)
    return Payment(f"payment-{number}", source_id, target_id, amount, booked_at)


def assert_invariants(connection):
    for name, query in VIOLATION_QUERIES.items():
        assert connection.execute(query).fetchall() == [], name


def get_error(operation, *arguments):
    with pytest.raises(psycopg.Error) as caught:
        operation(*arguments)
    return caught.value.sqlstate, caught.value.diag.context


def observe_ledger(url, is_distributed):
    with psycopg.connect(url, autocommit=True) as connection:
        for _ in range(2):
            yield application.apply_migrations(connection, is_distributed)
        yield from create_accounts(connection)
        yield application.create_hold(connection, "a", 1, Decimal(450), "2024-02-01")
        yield application.create_hold(connection, "b", 1, Decimal(60), "2024-02-01")
        yield application.create_hold(connection, "c", 2, Decimal("0.00005"), "2024-04-01")
        outcomes = [
            PAYMENT_FORMS[index % 2](connection, generate_payment(index % 101))
            for index in range(130)
        ]
        assert set(outcomes) == {"booked", "duplicate", "sufficient_funds"}
        yield outcomes
        for pay in PAYMENT_FORMS:
            yield pay(connection, Payment("no account", 3, 999, Decimal(1), FIRST_BOOKING))
        yield application.release_expired_holds(connection, datetime.date(2024, 3, 1))
        for refund_key in ("refund-1", "refund-1", "refund-2"):
            yield application.refund_payment(connection, "payment-1", refund_key)
        while keys := application.claim_events(connection):
            yield sorted(keys)
        yield from application.read_statement_pages(connection, 3)
        application.import_bank_lines(connection, BANK_CSV)
        yield get_error(application.import_bank_lines, connection, b"a;b;c;d\r\nx;1,5;;\r\n")
        for name in application.REPORTS:
            yield application.export_report(connection, name)
        assert_invariants(connection)
    with psycopg.connect(url, autocommit=True, user="finance", password="month end") as finance:
        yield finance.execute("TABLE reconciliation ORDER BY id").fetchall()
        for statement in ("TABLE customers", "DELETE FROM entries", "DROP VIEW reconciliation"):
            yield get_error(finance.execute, statement)


def test_ledger_matches_postgresql(cluster, postgresql_url):
    expected = list(observe_ledger(postgresql_url, is_distributed=False))
    assert list(observe_ledger(cluster.get_urls()[0], is_distributed=True)) == expected


class Traffic:
    """Clients that submit the same payments, compete for unique keys and drain the outbox."""

    def __init__(self, urls):
        self.urls = urls
        self.stop_event = threading.Event()
        self.booked_keys = []
        self.claimed_keys = []

    def submit_payment(self, connection, generator):
        payment = generate_payment(len(self.booked_keys) + generator.randrange(200))
        if generator.choice(PAYMENT_FORMS)(connection, payment) == "booked":
            self.booked_keys.append(payment.key)

    def change_customers(self, connection, generator):
        email, iban = f"guest{generator.randrange(4)}@example.com", f"XX{generator.randrange(4)}"
        try:
            application.open_account(connection, email, "private", iban, Decimal(0))
        except psycopg.errors.UniqueViolation:
            connection.execute("DELETE FROM accounts WHERE iban = %s", [iban])
        try:
            connection.execute("DELETE FROM customers WHERE lower(email) = %s", [email])
        except psycopg.errors.ForeignKeyViolation:
            pass

    def drain_outbox(self, connection, _generator):
        self.claimed_keys.extend(application.claim_events(connection))

    def check_snapshot(self, connection, _generator):
        assert_invariants(connection)

    def run_client(self, index, step):
        """Retries after a conflict, and after a failover that leaves the outcome unknown."""
        generator = random.Random(index)
        while not self.stop_event.is_set():
            with psycopg.connect(self.urls[index % len(self.urls)], autocommit=True) as connection:
                try:
                    while not self.stop_event.is_set():
                        retry_on_conflict(step, connection, generator)
                except psycopg.OperationalError as error:
                    print(error.sqlstate, error)

    def wait_for_payments(self, clients):
        target_count = len(self.booked_keys) + 40
        wait_until(lambda: len(self.booked_keys) > target_count or any(c.done() for c in clients))


def build_index(connection):
    """Returns false if a failover interrupted the build."""
    try:
        connection.execute(
            "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS entries_by_payment"
            " ON entries (payment_key, amount)"
        )
    except psycopg.OperationalError as error:
        print("build", error.sqlstate, error)
        return False
    return True


def test_invariants_hold_under_concurrency_and_failover(start_cluster):
    cluster = start_cluster(groups=3)
    connection, observer = cluster.connect(), cluster.connect()
    application.apply_migrations(connection, is_distributed=True)
    list(create_accounts(connection))
    traffic = Traffic(cluster.get_urls())
    steps = [traffic.submit_payment] * 2 + [traffic.change_customers, traffic.drain_outbox]
    steps = steps * 2 + [traffic.check_snapshot]
    with concurrent.futures.ThreadPoolExecutor(len(steps) + 1) as pool:
        clients = [pool.submit(traffic.run_client, *client) for client in enumerate(steps)]
        try:
            for group in (0, 1, 2):
                traffic.wait_for_payments(clients)
                primary = cluster.wait_for_primary(group)
                connection.execute("DROP INDEX IF EXISTS entries_by_payment")
                # The paused primary keeps the build from ending before the failover.
                os.kill(primary["pid"], signal.SIGSTOP)
                build = pool.submit(wait_until, lambda: build_index(connection))
                wait_until(lambda: observer.execute(INDEX_QUERY).fetchone()[0] or build.done())
                kill_processes([primary["pid"]])
                build.result()
            cluster.kill(cluster.wait_for_primary()["name"])
            traffic.wait_for_payments(clients)
        finally:
            traffic.stop_event.set()
        for client in clients:
            client.result()

    assert_invariants(connection)
    stored_keys = [key for key, in connection.execute("SELECT idempotency_key FROM payments")]
    assert not collections.Counter(traffic.booked_keys) - collections.Counter(stored_keys)
    while keys := retry_on_conflict(application.claim_events, connection):
        traffic.claimed_keys += keys
    assert not collections.Counter(traffic.claimed_keys) - collections.Counter(stored_keys)
    events = connection.execute("SELECT payload ->> 'key' FROM outbox WHERE sent_at IS NOT NULL")
    assert sorted(key for key, in events) == sorted(stored_keys)
    lookup = "SELECT count(*) FROM entries WHERE payment_key = %s"
    plan = connection.execute(f"EXPLAIN {lookup}", [stored_keys[0]]).fetchall()
    assert "entries_by_payment" in str(plan)
    for key in stored_keys:
        assert connection.execute(lookup, [key]).fetchone() == (2,), key
