"""A connection to one coordinator that records each transaction and its outcome."""

import asyncio
import random
import socket

import asyncpg
import psycopg

from history import CONFLICT_ERRORS, get_time

# Longer than the promised outage, so that the server's own recovery is what gets measured.
RESPONSE_TIMEOUT = 15
CONNECT_TIMEOUT = 3
CONTENDED_WORKLOADS = ("transfer", "payment", "list")


class ServerError(Exception):
    """An error response that libpq has received."""

    def __init__(self, message: str, severity: str, sqlstate: str) -> None:
        super().__init__(message)
        self.severity = severity
        self.sqlstate = sqlstate


REQUEST_ERRORS = (asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError,
                  OSError, ServerError, psycopg.OperationalError)


def describe_error(error):
    """Returns the server's SQLSTATE, "timeout" or "disconnected"."""
    if isinstance(error, TimeoutError):
        return "timeout"
    # asyncpg also raises PostgresError by itself, but without a severity.
    return error.sqlstate if getattr(error, "severity", None) else "disconnected"


def is_definite_failure(error):
    """Whether an error in response to a commit says that the transaction has aborted."""
    return getattr(error, "severity", None) == "ERROR" and error.sqlstate != "08007"


def enable_keepalive(connection):
    """A machine that loses power closes no connection. After its restart it resets a probe."""
    client_socket = connection._transport.get_extra_info("socket")  # asyncpg has no such option.
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    client_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    client_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)


class Client:
    def __init__(self, recorder, coordinator, timeout=RESPONSE_TIMEOUT):
        self.recorder = recorder
        self.coordinator = coordinator
        self.timeout = timeout
        self.connection = None
        self.record = {}
        self.may_have_committed = False

    async def open_connection(self, url):
        connection = await asyncpg.connect(url, timeout=CONNECT_TIMEOUT)
        enable_keepalive(connection)
        return connection

    async def connect(self):
        """Returns whether the client is connected, after one attempt at most."""
        if self.connection is None or self.connection.is_closed():
            try:
                self.connection = await self.open_connection(self.recorder.urls[self.coordinator])
            except REQUEST_ERRORS:
                self.connection = None
                await asyncio.sleep(0.05)
        return self.connection is not None

    async def wait_for_response(self, request):
        """Closes the connection after a timeout, without sending a cancel request."""
        task = asyncio.ensure_future(request)
        await asyncio.wait([task], timeout=self.timeout)
        if task.done():
            return task.result()
        self.connection.terminate()
        await asyncio.gather(task, return_exceptions=True)
        raise TimeoutError

    async def fetch(self, statement, *parameters):
        return await self.wait_for_response(self.connection.fetch(statement, *parameters))

    async def execute(self, statements):
        return await self.wait_for_response(self.connection.execute(statements))

    async def fetch_id(self):
        if random.random() < self.recorder.options.snapshot_fraction:
            (row,) = await self.fetch(
                "SELECT pg_current_xact_id()::text, pg_current_snapshot()::text")
            self.record.update(snapshot=row[1], snapshot_time=get_time())
        else:
            (row,) = await self.fetch("SELECT pg_current_xact_id()::text")
        self.record["id"] = int(row[0])

    async def commit(self):
        self.may_have_committed = True
        command_tag = await self.execute("COMMIT")
        assert command_tag == "COMMIT", f"{self.record} got the command tag {command_tag}"

    async def run_transaction(self, workload, is_interactive, send_statements, *,
                              fetches_id_first=True, rolls_back=False, isolation_level=None,
                              **fields):
        """Returns the record, which the coroutine function send_statements(record) adds to.

        Unless is_interactive, send_statements sends a single request, which also commits.
        """
        record = self.record = {"workload": workload, "coordinator": self.coordinator,
                                "start": get_time(), **fields}
        self.may_have_committed = not is_interactive
        try:
            if is_interactive:
                await self.execute(
                    f"BEGIN ISOLATION LEVEL {isolation_level or self.recorder.isolation_level}")
                if fetches_id_first:
                    await self.fetch_id()
            await send_statements(record)
            if is_interactive:
                await (self.execute("ROLLBACK") if rolls_back else self.commit())
            record.update(end=get_time(), outcome="aborted" if rolls_back else "committed")
        except REQUEST_ERRORS as error:
            await self.record_failure(error)
        self.recorder.add_transaction(record)
        return record

    async def record_failure(self, error):
        is_unknown = self.may_have_committed and not is_definite_failure(error)
        self.record.update(end=get_time(), outcome="unknown" if is_unknown else "aborted",
                           error=describe_error(error))
        if (self.record["error"] not in CONFLICT_ERRORS
                or self.record["workload"] not in CONTENDED_WORKLOADS):
            self.record["message"] = str(error)
        if self.record["error"] == "timeout":
            self.record["timeout"] = self.timeout
        try:
            await self.execute("ROLLBACK")
        except REQUEST_ERRORS:
            self.connection.terminate()
