"""The clients and statements that interference.py runs beside the wallet."""

import asyncio
import collections
import contextlib
import multiprocessing
import random
import shutil
import subprocess
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

import psycopg

from local_cluster import LocalCluster

Connection = psycopg.AsyncConnection[Any]
# How often an action ended with "ok" or with each SQLSTATE.
Outcomes = collections.Counter[str]
Action = Callable[["Client"], Awaitable[None]]

CLIENT_COUNT_PER_PROCESS = 625
CONCURRENT_SETUP_LOGIN_COUNT = 8  # Of one process, before the measurement.
WIDE_ROWS = """
    CREATE TABLE IF NOT EXISTS wide (id int PRIMARY KEY, body text);
    INSERT INTO wide SELECT g, repeat(md5(g::text), 9375) FROM generate_series(1, 3000) g
    WHERE NOT EXISTS (SELECT FROM wide)"""


@dataclass
class Client:
    cluster: LocalCluster
    url: str
    index: int
    connection: Connection | None = None
    deadline: float = 0  # In time.time().

    async def connect(self) -> Connection:
        if self.connection is None or self.connection.closed:
            self.connection = await psycopg.AsyncConnection.connect(self.url, autocommit=True)
        return self.connection

    async def execute(self, statement: str) -> None:
        """Runs `statement` until the deadline at most, and discards its rows."""
        connection = await self.connect()
        timeout_ms = max(1, round(1000 * (self.deadline - time.time())))
        await connection.execute(f"SET statement_timeout = {timeout_ms}")
        await connection.execute(statement)


@dataclass(frozen=True)
class Scenario:
    name: str
    action: str | Action
    setup: str = ""
    client_count: int = 1
    is_repeated: bool = True
    connects_in_advance: bool = True
    duration_s: int = 6


async def update_or_disconnect(client: Client) -> None:
    connection = await client.connect()
    statement = b"UPDATE counter SET n = n + 1 WHERE id = 1"
    if client.index % 2 == 0:
        await connection.execute(statement)
        return
    connection.pgconn.send_query(statement)
    await asyncio.sleep(random.uniform(0.001, 0.02))
    await connection.close()


async def run_backup(client: Client) -> None:
    directory = client.cluster.directory.parent / "backup"
    command = [client.cluster.binary, "backup", "--url", client.url, directory]
    try:
        subprocess.run(list(map(str, command)), capture_output=True, check=True)
    finally:
        shutil.rmtree(directory, ignore_errors=True)


async def log_in(client: Client) -> None:
    await client.connect()


async def create_wide_table(client: Client) -> None:
    columns = ", ".join(f"c{index} int DEFAULT {index}" for index in range(1599))
    await client.execute("DROP TABLE IF EXISTS defaults")
    await client.execute(f"CREATE TABLE defaults (id int PRIMARY KEY, {columns})")


async def create_checked_table(client: Client) -> None:
    columns = ", ".join(f"c{index} int CHECK (c{index} > 0)" for index in range(1600))
    await client.execute(f"CREATE TABLE checked ({columns}); DROP TABLE checked")


async def run_migration(client: Client) -> None:
    """Changes the wallet's tables in one transaction, as a migration tool does, once a second."""
    connection = await client.connect()
    await asyncio.sleep(1)
    async with connection.transaction():
        for statement in ["SELECT version FROM migrations", "ALTER TABLE holds ADD note text",
                          "CREATE INDEX ON holds (note, hold_id)", "ALTER TABLE holds DROP note",
                          "ALTER TABLE accounts ADD note text, DROP note",
                          "UPDATE migrations SET version = version + 1"]:
            await connection.execute(statement)


SCENARIOS = [
    Scenario("idle", "SELECT pg_sleep(0.5)"),
    Scenario(
        "disconnects",
        update_or_disconnect,
        "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)",
        client_count=16,
    ),
    Scenario("wide-select", "SELECT * FROM wide", WIDE_ROWS),
    Scenario("wide-backup", run_backup, WIDE_ROWS),
    Scenario(
        "wide-insert",
        """BEGIN; INSERT INTO uploads SELECT repeat(md5(g::text), 3125)
        FROM generate_series(1, 100) g; ROLLBACK""",
        "CREATE TABLE uploads (body text)",
        client_count=12,
    ),
    Scenario("huge-value", "SELECT repeat(body, 800) FROM wide WHERE id = 1", WIDE_ROWS),
    Scenario(
        "wide-sort",
        "SELECT repeat(md5(g::text), 437500) FROM generate_series(1, 2000) g ORDER BY 1",
    ),
    Scenario(
        "slow-delete",
        "DELETE FROM documents WHERE body ILIKE '%refund%'",
        """CREATE TABLE documents (id int PRIMARY KEY, body text);
        INSERT INTO documents SELECT g, repeat('é', 100000) FROM generate_series(1, 1500) g""",
    ),
    Scenario(
        "hot-parent",
        "INSERT INTO child VALUES (1); UPDATE parent SET total = total + 1 WHERE id = 1",
        """CREATE TABLE parent (id int PRIMARY KEY, total int); INSERT INTO parent VALUES (1, 0);
        CREATE TABLE child (parent_id int REFERENCES parent)""",
        client_count=3000,
        is_repeated=False,
    ),
    Scenario("slow-numeric", "SELECT sum(exp(ln(g::numeric))) FROM generate_series(1, 200000) g"),
    Scenario(
        "running-string-agg",
        """SELECT max(length(s)) FROM (SELECT string_agg(g::text, ',') OVER (ORDER BY g) s
        FROM generate_series(1, 60000) g) t""",
    ),
    Scenario("report-totals", "SELECT region, sum(balance) FROM accounts GROUP BY 1"),
    Scenario(
        "report-join",
        """SELECT a.region, sum(b.balance) FROM accounts a JOIN accounts b ON b.id = a.id + 1
        GROUP BY 1""",
    ),
    Scenario("many-readers", "SELECT * FROM accounts LIMIT 50000", client_count=300),
    Scenario("logins", log_in, client_count=5000, is_repeated=False, connects_in_advance=False),
    Scenario("wide-create-table", create_wide_table),
    Scenario("many-checks", create_checked_table),
    Scenario("migrations", run_migration, "CREATE TABLE migrations AS SELECT 0 AS version"),
    Scenario(
        "drop-tables",
        "DROP SCHEMA many CASCADE",
        "CREATE SCHEMA many;"
        + "".join(f"CREATE TABLE many.t{index} (id int PRIMARY KEY);" for index in range(4000)),
        is_repeated=False,
        duration_s=10,  # The rows are removed when the cleanup horizon has passed the drop.
    ),
    Scenario(
        "large-update",
        "UPDATE large SET n = n + 1",
        """CREATE TABLE large (id int PRIMARY KEY, n int);
        INSERT INTO large SELECT g, 0 FROM generate_series(1, 8000000) g""",
        is_repeated=False,
        duration_s=25,
    ),
]


async def repeat_action(scenario: Scenario, client: Client, outcomes: Outcomes) -> None:
    action = scenario.action
    while time.time() < client.deadline:
        try:
            await (client.execute(action) if isinstance(action, str) else action(client))
            outcomes["ok"] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate or "disconnected"] += 1
        except subprocess.CalledProcessError:
            outcomes["failed"] += 1
        if not scenario.is_repeated:
            return


async def serve_clients(scenario: Scenario, clients: list[Client], pipe: Any) -> None:
    """Reports on `pipe` when it is ready, receives the deadline, and sends the outcomes."""
    connected_count = len(clients) if scenario.connects_in_advance else 0
    for index in range(0, connected_count, CONCURRENT_SETUP_LOGIN_COUNT):
        group = clients[index:index + CONCURRENT_SETUP_LOGIN_COUNT]
        await asyncio.gather(*(client.connect() for client in group))
    pipe.send(None)
    deadline = pipe.recv()
    for client in clients:
        client.deadline = deadline
    outcomes = Outcomes()
    await asyncio.gather(*(repeat_action(scenario, client, outcomes) for client in clients))
    pipe.send(outcomes)


class ClientProcesses(contextlib.AbstractContextManager["ClientProcesses"]):
    """The clients of one scenario, which all use the first coordinator."""

    def __init__(self, scenario: Scenario, cluster: LocalCluster) -> None:
        url = cluster.list_urls()[0]
        clients = [Client(cluster, url, index) for index in range(scenario.client_count)]
        self.pipes = []
        self.processes = []
        for index in range(0, len(clients), CLIENT_COUNT_PER_PROCESS):
            pipe, child_pipe = multiprocessing.Pipe()
            arguments = (scenario, clients[index:index + CLIENT_COUNT_PER_PROCESS], child_pipe)
            process = multiprocessing.get_context("fork").Process(
                target=lambda *arguments: asyncio.run(serve_clients(*arguments)), args=arguments
            )
            process.start()
            child_pipe.close()
            self.pipes.append(pipe)
            self.processes.append(process)

    def wait_until_ready(self) -> None:
        for pipe in self.pipes:
            pipe.recv()

    def run_until(self, deadline: float) -> Outcomes:
        for pipe in self.pipes:
            pipe.send(deadline)
        return sum((pipe.recv() for pipe in self.pipes), Outcomes())

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
            process.join()
