"""A client on libpq, because asyncpg has no pipelines and discards the rows of a query string."""

import asyncio

import psycopg
from psycopg.pq import DiagnosticField, ExecStatus
from psycopg.pq.abc import PGresult

from client import CONNECT_TIMEOUT, Client, ServerError

# A text with {} for each parameter, and the parameters.
Statement = tuple[str, list[int]]


def raise_first_error(results: list[PGresult]) -> None:
    for result in results:
        if result.status == ExecStatus.FATAL_ERROR:
            message = result.error_message.decode()
            if sqlstate := result.error_field(DiagnosticField.SQLSTATE):
                severity = result.error_field(DiagnosticField.SEVERITY)
                raise ServerError(message, severity.decode(), sqlstate.decode())
            raise ConnectionError(message)


class PipelineConnection:
    """Has the methods of asyncpg.Connection that Client uses."""

    def __init__(self, connection: psycopg.AsyncConnection) -> None:
        self.connection = connection
        self.libpq = connection.pgconn
        self.descriptor = self.libpq.socket
        self.is_readable = asyncio.Event()
        self.statement_names: dict[str, bytes] = {}
        asyncio.get_running_loop().add_reader(self.descriptor, self.handle_input)

    def handle_input(self) -> None:
        self.is_readable.set()
        try:
            self.libpq.consume_input()
        except psycopg.OperationalError:
            self.terminate()

    def is_closed(self) -> bool:
        return self.descriptor is None

    def terminate(self) -> None:
        if not self.is_closed():
            asyncio.get_running_loop().remove_reader(self.descriptor)
            self.descriptor = None
            self.libpq.finish()
            self.is_readable.set()

    async def read_results(self, results: list[PGresult]) -> None:
        """Appends the results of one request."""
        while True:
            while not self.is_closed() and self.libpq.is_busy():
                self.is_readable.clear()
                await self.is_readable.wait()
            if self.connection.closed:
                self.terminate()
                raise ConnectionError("the connection is closed")
            if (result := self.libpq.get_result()) is None:
                return
            results.append(result)
            if result.status == ExecStatus.PIPELINE_SYNC:
                return

    async def execute(self, query: str) -> None:
        await self.run_query_string([(query, [])], [])

    async def run_query_string(self, statements: list[Statement], results: list[PGresult]) -> None:
        """Appends to `results` also those that precede an error."""
        query = "; ".join(text.format(*parameters) for text, parameters in statements)
        self.libpq.send_query(query.encode())
        await self.read_results(results)
        raise_first_error(results)

    async def prepare_statement(self, text: str, parameter_count: int) -> bytes:
        if text not in self.statement_names:
            name, results = f"statement_{len(self.statement_names)}".encode(), []
            placeholders = [f"${index + 1}" for index in range(parameter_count)]
            self.libpq.send_prepare(name, text.format(*placeholders).encode())
            await self.read_results(results)
            raise_first_error(results)
            self.statement_names[text] = name
        return self.statement_names[text]

    async def run_pipeline(self, statements: list[Statement], results: list[PGresult]) -> None:
        """Like run_query_string, with prepared statements and one Sync."""
        names = [await self.prepare_statement(text, len(parameters))
                 for text, parameters in statements]
        self.libpq.enter_pipeline_mode()
        for name, (_, parameters) in zip(names, statements):
            self.libpq.send_query_prepared(name, [str(value).encode() for value in parameters])
        self.libpq.pipeline_sync()
        for _ in range(len(statements) + 1):
            await self.read_results(results)
        self.libpq.exit_pipeline_mode()
        raise_first_error(results)


class PipelineClient(Client):
    async def open_connection(self, url: str) -> PipelineConnection:
        return PipelineConnection(await psycopg.AsyncConnection.connect(
            url, connect_timeout=CONNECT_TIMEOUT, keepalives_idle=1, keepalives_interval=1))
