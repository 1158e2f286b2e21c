"""Runs statements on Snapshard and on PostgreSQL, and compares the outcomes."""

import contextlib
import dataclasses
import itertools
import re

import psycopg
import pytest
from psycopg import pq

from case_file import Case

DISTRIBUTION = re.compile(r"\s+distribute\s+by\s+(replication|hash\s*\([^)]*\))", re.IGNORECASE)
CREATE_TABLE = re.compile(
    r"create\s+table\s+(?:if\s+not\s+exists\s+)?[\w.\"]+\s*\(.*\)\s*;?", re.IGNORECASE | re.DOTALL
)
SERVER_TEXT = re.compile(r"/\*(snapshard|postgresql): (.*?)\*/", re.DOTALL)
# For each layout, whether consecutive CREATE TABLE statements become replicated; it repeats.
LAYOUTS = {
    "hashed": [False],
    "replicated": [True],
    "odd_replicated": [True, False],
    "even_replicated": [False, True],
    "parallel": [False, False, False, True],  # Tables of any size get parallel plans.
}
FIRST_USER_OID = 16384  # The OIDs of user-defined types differ between servers.
MAX_REPORTED_ROW_COUNT = 12
schema_numbers = itertools.count()


@dataclasses.dataclass
class Outcome:
    sqlstate: str | None = None
    command_tag: bytes | None = None
    columns: list = dataclasses.field(default_factory=list)  # (name, type OID, type modifier)
    parameter_types: list = dataclasses.field(default_factory=list)
    rows: list = dataclasses.field(default_factory=list)
    transaction_status: int = 0
    message: str = dataclasses.field(default="", compare=False)
    detail: str = dataclasses.field(default="", compare=False)


def select_server_text(statement, server_name):
    return SERVER_TEXT.sub(lambda match: match[2] if match[1] == server_name else "", statement)


def prepare_statement(connection, case, outcome):
    """Lets the server infer the parameter types. Returns the result of Parse."""
    result = connection.prepare(b"", case.statement.encode())
    if result.status == pq.ExecStatus.COMMAND_OK:
        description = connection.describe_prepared(b"")
        outcome.parameter_types = [
            min(description.param_type(i), FIRST_USER_OID) for i in range(description.nparams)
        ]
    return result


def finish_copy(connection, result, case, outcome):
    if result.status == pq.ExecStatus.COPY_IN:
        connection.put_copy_data(case.copy_input.encode())
        connection.put_copy_end()
    else:
        while (chunk := connection.get_copy_data(0))[0] > 0:
            outcome.rows.append((bytes(chunk[1]),))
    return list(iter(connection.get_result, None))[-1]


def execute_case(connection, case):
    outcome = Outcome()
    if case.parameters is None and not case.is_binary:
        result = connection.exec_(case.statement.encode())
    elif (
        result := prepare_statement(connection, case, outcome)
    ).status == pq.ExecStatus.COMMAND_OK:
        values = [None if value is None else str(value).encode() for value in case.parameters or []]
        result = connection.exec_prepared(b"", values, result_format=int(case.is_binary))
    if result.status in (pq.ExecStatus.COPY_IN, pq.ExecStatus.COPY_OUT):
        result = finish_copy(connection, result, case, outcome)
    assert connection.status == pq.ConnStatus.OK, f"{case}: {connection.error_message}"
    outcome.transaction_status = connection.transaction_status
    if result.status == pq.ExecStatus.FATAL_ERROR:
        outcome.sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE).decode()
        outcome.message = result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY).decode()
        outcome.detail = (result.error_field(pq.DiagnosticField.MESSAGE_DETAIL) or b"").decode()
        outcome.rows = []
        return outcome
    indexes = range(result.nfields)
    outcome.command_tag = result.command_status
    outcome.columns = [
        (result.fname(i), min(result.ftype(i), FIRST_USER_OID),
         case.compares_modifiers and result.fmod(i))
        for i in indexes
    ]
    outcome.rows += [
        tuple(result.get_value(row, i) for i in indexes) for row in range(result.ntuples)
    ]
    if not case.is_ordered():
        outcome.rows.sort(key=repr)
    return outcome


def describe_difference(actual, expected):
    if actual.sqlstate != expected.sqlstate:
        return [
            f"{name}: {outcome.sqlstate or outcome.rows[:MAX_REPORTED_ROW_COUNT]} {outcome.message}"
            for name, outcome in (("actual", actual), ("expected", expected))
        ]
    start = next(
        (
            index
            for index, (left, right) in enumerate(zip(actual.rows, expected.rows))
            if left != right
        ),
        min(len(actual.rows), len(expected.rows)),
    )
    lines = []
    for name in ("command_tag", "columns", "parameter_types", "rows", "transaction_status"):
        if getattr(actual, name) != getattr(expected, name):
            for label, outcome in (("actual", actual), ("expected", expected)):
                value = (
                    outcome.rows[start:][:MAX_REPORTED_ROW_COUNT]
                    if name == "rows"
                    else getattr(outcome, name)
                )
                lines.append(f"{label} {name}: {value}")
    return lines


class Comparison:
    """A session on each server, in a new empty schema."""

    def __init__(self, connection, reference_connection, layout):
        self.connection = connection.pgconn
        self.reference_connection = reference_connection.pgconn
        self.replication_choices = itertools.cycle(LAYOUTS[layout])
        self.mismatches = []
        schema = f"case_{next(schema_numbers)}"
        for session in (connection, reference_connection):
            session.execute(f"CREATE SCHEMA {schema}")
            session.execute(f"SET search_path = {schema}")
        if layout == "parallel":
            connection.execute("SET min_parallel_table_rows = 10")

    def is_plannable(self, statement):
        """Returns false if PostgreSQL refuses the query as not supported."""
        explain = Case("", f"EXPLAIN {statement}")
        return execute_case(self.reference_connection, explain).sqlstate != "0A000"

    def run_case(self, case):
        """Records a mismatch, if there is one. Returns the expected outcome."""
        statement = select_server_text(case.statement, "snapshard")
        portable_statement = DISTRIBUTION.sub("", statement)
        if CREATE_TABLE.fullmatch(portable_statement) and next(self.replication_choices):
            statement = portable_statement.rstrip(";") + " DISTRIBUTE BY REPLICATION"
        actual = execute_case(self.connection, dataclasses.replace(case, statement=statement))
        if case.expected_sqlstate:
            expected = dataclasses.replace(actual, sqlstate=case.expected_sqlstate, message="")
        else:
            reference_text = DISTRIBUTION.sub("", select_server_text(case.statement, "postgresql"))
            expected = execute_case(
                self.reference_connection, dataclasses.replace(case, statement=reference_text)
            )
        if actual != expected:
            self.mismatches.append(
                "\n    ".join(
                    [f"{case.location}: {statement}", *describe_difference(actual, expected)]
                )
            )
        return expected


@contextlib.contextmanager
def compare_sessions(url, reference_url, layout):
    """Yields a Comparison, and afterwards fails if it has recorded a mismatch."""
    with (
        contextlib.closing(psycopg.connect(url, autocommit=True)) as connection,
        contextlib.closing(psycopg.connect(reference_url, autocommit=True)) as reference_connection,
    ):
        reference_connection.execute("SET default_transaction_isolation = 'repeatable read'")
        comparison = Comparison(connection, reference_connection, layout)
        yield comparison
    if comparison.mismatches:
        pytest.fail(
            "\n".join([f"{len(comparison.mismatches)} mismatches", *comparison.mismatches]),
            pytrace=False,
        )
