"""Drives `snapshard migrate`, and a ledger whose writes cover the special cases of a stream."""

import contextlib
import itertools
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.cluster import BINARY, run_snapshard, wait_until
from support.postgresql import PASSWORD

ACCOUNT_COUNT = 500
BACKGROUND_COMMIT_COUNT = 300  # These overlap the step that follows wait_for_commits().
APPLICATION_PASSWORD = "application-secret"
LARGE_TEXT = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 200))"
# The role `application` must exist, and have both schemas in its search path.
SCHEMA = f"""
    CREATE SCHEMA "Odd ""schema";
    CREATE TYPE kind AS ENUM ('debit', 'credit');
    CREATE TABLE currencies (code char(3) PRIMARY KEY);
    CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18, 2) NOT NULL,
        currency char(3) NOT NULL DEFAULT 'EUR' REFERENCES currencies,
        entry_count int NOT NULL DEFAULT 0,
        cents bigint GENERATED ALWAYS AS (balance * 100) STORED);
    CREATE TABLE entries (id bigserial, part int, transfer_id bigint NOT NULL, kind kind,
        account_id bigint NOT NULL REFERENCES accounts, amount numeric(18, 2),
        posted_at timestamptz DEFAULT clock_timestamp(), PRIMARY KEY (id, part))
        PARTITION BY LIST (part);
    CREATE TABLE entries_0 PARTITION OF entries FOR VALUES IN (0);
    CREATE TABLE entries_1 PARTITION OF entries DEFAULT;
    CREATE INDEX ON entries (account_id);
    CREATE FUNCTION count_entry() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN UPDATE public.accounts SET entry_count = entry_count + 1 WHERE id = NEW.account_id;
            RETURN NULL; END $$;
    CREATE TRIGGER count_entry AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION count_entry();
    CREATE TABLE documents (id int PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY,
        label text UNIQUE, body text, tags text[], data bytea, ratio float8, details jsonb,
        duration interval);
    CREATE TABLE pages (id serial PRIMARY KEY,
        document_id int REFERENCES documents ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE "Odd ""schema"."no key" ("a'b" int, note text, body text);
    CREATE TABLE queues (id int PRIMARY KEY);
    CREATE TABLE jobs (id serial, part int DEFAULT 0, queue_id int REFERENCES queues,
        PRIMARY KEY (id, part)) PARTITION BY RANGE (part);
    CREATE TABLE jobs_0 PARTITION OF jobs FOR VALUES FROM (0) TO (1);
    CREATE TABLE jobs_1 PARTITION OF jobs FOR VALUES FROM (1) TO (2);
    CREATE TABLE checked (id int NOT NULL UNIQUE, amount int);
    CREATE VIEW totals AS SELECT sum(balance) FROM accounts;
    INSERT INTO currencies VALUES ('EUR');
    INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT}), 0;
    INSERT INTO checked SELECT n, -n FROM generate_series(1, 10) n;
    ALTER TABLE checked ADD CHECK (amount >= 0) NOT VALID;
    CREATE MATERIALIZED VIEW currency_count AS SELECT count(*) FROM currencies;
    GRANT USAGE ON SCHEMA "Odd ""schema" TO application;
    GRANT ALL ON ALL TABLES IN SCHEMA public, "Odd ""schema" TO application;
    GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO application"""
TABLES = ["currencies", "accounts", "entries_0", "entries_1", "documents", "pages",
          '"Odd ""schema"."no key"', "queues", "jobs_0", "jobs_1", "checked", "currency_count"]
# Each value is 0 in every state that the source has had.
IMBALANCE_QUERY = """
    SELECT (SELECT sum(balance) FROM accounts),
           (SELECT sum(entry_count) FROM accounts) - (SELECT count(*) FROM entries),
           (SELECT count(*) FROM accounts
            LEFT JOIN (SELECT account_id, sum(amount) FROM entries GROUP BY 1) e
            ON account_id = id WHERE balance <> coalesce(sum, 0)),
           (SELECT count(*) FROM pages WHERE document_id NOT IN (SELECT id FROM documents)),
           (SELECT count(*) FROM jobs WHERE queue_id NOT IN (SELECT id FROM queues))"""
# {a} and {b} are small random numbers.
OTHER_WRITES = [
    "INSERT INTO documents (id, label, body, tags, data, ratio, details, duration) "
    "VALUES ({a}, 'label {b}', " + LARGE_TEXT + ", ARRAY[E'é\\t\"\\\\', NULL], '\\x00ff', "
    "random(), jsonb_build_object('n', {b}), '-1 day 2.5 s') ON CONFLICT DO NOTHING",
    "INSERT INTO pages (document_id) SELECT id FROM documents WHERE id = {a}",
    "UPDATE documents SET ratio = random(), number = DEFAULT WHERE id = {a}",
    f"UPDATE documents SET body = CASE WHEN {{b}} > 3 THEN {LARGE_TEXT} END WHERE id = {{a}}",
    "UPDATE documents SET id = {b} WHERE id = {a}",
    "UPDATE documents SET label = NULL WHERE label = 'label {b}';"
    "UPDATE documents SET label = 'label {b}' WHERE id = {a}",
    "UPDATE documents SET id = -1 WHERE id = {a}; UPDATE documents SET id = {a} WHERE id = {b};"
    "UPDATE documents SET id = {b} WHERE id = -1",
    "DELETE FROM documents WHERE id = {a}",
    "UPDATE jobs SET part = 1 - part WHERE queue_id = {a}",
    'INSERT INTO "no key" SELECT nullif({a} % 4, 0), \'\' FROM generate_series(1, 3)',
    f'INSERT INTO "no key" VALUES ({{a}}, NULL, {LARGE_TEXT})',
    'UPDATE "no key" SET note = \'{b}\' WHERE "a\'b" = {a}',
    'DELETE FROM "no key" WHERE "a\'b" IS NOT DISTINCT FROM nullif({a}, 1) AND random() < 0.5',
    "UPDATE checked SET amount = {b} WHERE id = {a} AND id > 5",
    "INSERT INTO queues VALUES ({a}) ON CONFLICT DO NOTHING;"
    "INSERT INTO jobs (queue_id) VALUES ({a})",
]


def read_tables(connection):
    return {table: sorted(row[0] for row in connection.execute(f"SELECT t::text FROM {table} t"))
            for table in TABLES}


class LedgerLoad:
    """Clients that write to whichever side accepts it, and a reader of the target's invariants.

    They pause at `commit_limit`, so that the stream catches up however slow the machine is.
    """

    def __init__(self, source_url, target_urls):
        self.urls = [source_url, *target_urls]
        self.transfer_ids = itertools.count()
        self.acknowledged_ids = set()
        self.unknown_ids = set()
        self.commit_limit = 0
        self.snapshot_count = 0
        self.stop_event = threading.Event()
        self.checks_target = threading.Event()
        self.threads = []

    def wait_for_commits(self, commit_count=60):
        expected_count = len(self.acknowledged_ids) + commit_count
        self.commit_limit = expected_count + BACKGROUND_COMMIT_COUNT
        wait_until(lambda: len(self.acknowledged_ids) >= expected_count or self.raise_errors())

    def wait_for_snapshots(self):
        self.checks_target.set()
        expected_count = self.snapshot_count + 3
        wait_until(lambda: self.snapshot_count >= expected_count or self.raise_errors())

    def raise_errors(self):
        for thread in self.threads:
            assert not thread.done(), thread.result()

    def run_with_connections(self, urls, run_transaction, **parameters):
        for url in itertools.cycle(urls):
            if self.stop_event.wait(0.02):
                return
            try:
                with contextlib.closing(psycopg.connect(url, **parameters)) as connection:
                    while not self.stop_event.is_set():
                        run_transaction(connection)
            except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
                continue

    def run_writer(self, seed):
        generator = random.Random(seed)
        self.run_with_connections(self.urls, lambda connection: self.write(connection, generator),
                                  user="application", password=APPLICATION_PASSWORD)

    def write(self, connection, generator):
        time.sleep(0.01)
        if len(self.acknowledged_ids) >= self.commit_limit:
            return
        transfer_id = next(self.transfer_ids)
        accounts = sorted(generator.sample(range(1, generator.choice([5, ACCOUNT_COUNT]) + 1), 2))
        amount = generator.randrange(1, 100)
        try:
            if generator.random() < 0.01:
                # A subscription of PostgreSQL cannot truncate a table that a partitioned one
                # references.
                is_source = "Snapshard" not in connection.info.parameter_status("server_version")
                connection.execute("TRUNCATE queues CASCADE" if is_source else "TRUNCATE jobs")
            for statement in generator.sample(OTHER_WRITES, generator.randrange(3)):
                connection.execute(statement.format(a=generator.randrange(1, 20),
                                                    b=generator.randrange(1, 20)))
            for account, sign, kind in zip(accounts, (-1, 1), ("debit", "credit")):
                connection.execute(
                    f"UPDATE accounts SET balance = balance + {sign * amount} WHERE id = {account};"
                    "INSERT INTO entries (part, transfer_id, kind, account_id, amount) "
                    f"VALUES ({transfer_id % 2}, {transfer_id}, '{kind}', {account}, "
                    f"{sign * amount})")
            self.unknown_ids.add(transfer_id)
            connection.commit()
            self.acknowledged_ids.add(transfer_id)
        except psycopg.IntegrityError as error:
            # A duplicate in any other table means that a sequence has repeated a value.
            assert error.sqlstate == "23503" or error.diag.table_name == "documents", error
            connection.rollback()
        except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
            connection.rollback()

    def run_reader(self):
        def check_snapshot(connection):
            imbalances = connection.execute(IMBALANCE_QUERY).fetchone()
            assert not any(imbalances), imbalances
            self.snapshot_count += 1
            time.sleep(0.02)

        while not self.checks_target.wait(0.05):
            if self.stop_event.is_set():
                return
        self.run_with_connections(self.urls[1:], check_snapshot, autocommit=True)

    def check_transfers(self, connection):
        rows = connection.execute("SELECT transfer_id, count(*), count(DISTINCT id) FROM entries "
                                  "GROUP BY 1").fetchall()
        assert {row[1:] for row in rows} == {(2, 2)}
        assert self.acknowledged_ids <= {row[0] for row in rows} <= self.unknown_ids
        assert connection.execute("SELECT count(DISTINCT id) FROM entries").fetchone() == (
            2 * len(rows),)
        assert connection.execute(IMBALANCE_QUERY).fetchone() == (0, 0, 0, 0, 0)


@contextlib.contextmanager
def run_ledger_load(source_url, target_urls):
    load = LedgerLoad(source_url, target_urls)
    with ThreadPoolExecutor() as executor:
        load.threads = [executor.submit(load.run_writer, seed) for seed in range(3)]
        load.threads.append(executor.submit(load.run_reader))
        try:
            load.wait_for_commits()
            yield load
        finally:
            load.stop_event.set()
    for thread in load.threads:
        thread.result()


class Command:
    """A running subcommand."""

    def __init__(self, arguments, output_file):
        self.output_file = output_file
        with output_file.open("w") as output:
            self.process = subprocess.Popen([BINARY, *map(str, arguments)], stdout=output,
                                            stderr=output)

    def read_output(self):
        return self.output_file.read_text()

    def wait_for(self, condition):
        def check_condition():
            has_exited = self.process.poll() is not None
            is_true = condition()
            assert is_true or not has_exited, self.read_output()
            return is_true
        wait_until(check_condition, timeout=120)

    def wait_for_output(self, text, offset=0):
        self.wait_for(lambda: text in self.read_output()[offset:])

    def wait_for_exit(self, expected_code=0):
        assert self.process.wait(120) == expected_code, self.read_output()
        return self.read_output()

    def kill(self):
        self.process.kill()
        self.process.wait()


class Migration:
    def __init__(self, directory, server, cluster, source_database="postgres",
                 target_database="snapshard"):
        self.directory = directory
        self.plan_file = directory / "plan.toml"
        self.commands = []
        password_file = directory / "pgpass"
        password_file.write_text(f"*:*:*:postgres:{PASSWORD}\n")
        password_file.chmod(0o600)
        self.source_url = (f"postgresql://postgres@127.0.0.1:{server.port}/{source_database}"
                           f"?passfile={password_file}")
        self.target_urls = [url.replace("/snapshard?", f"/{target_database}?")
                            for url in cluster.run("url", "--passfile").stdout.split()]

    def run(self, command, *arguments, **options):
        return run_snapshard("migrate", command, "--plan", self.plan_file, *arguments, **options)

    def assess(self, **options):
        return self.run("assess", "--source", self.source_url, "--target",
                        "\n".join(self.target_urls), **options)

    def start(self, command, *arguments):
        output_file = self.directory / f"{len(self.commands)}-{command}.log"
        self.commands.append(Command(["migrate", command, "--plan", self.plan_file, *arguments],
                                     output_file))
        return self.commands[-1]

    def add_replacement(self, text):
        """Gives it to the first unsupported statement that has none."""
        plan = self.plan_file.read_text()
        replacement = f"replacement = '''{text}'''"
        self.plan_file.write_text(plan.replace('# replacement = ""', replacement, 1))

    def query_source(self, statement):
        with psycopg.connect(self.source_url, autocommit=True) as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else None

    def close(self):
        for command in self.commands:
            command.kill()
            print(f"{command.output_file.name}:\n{command.read_output()}")
