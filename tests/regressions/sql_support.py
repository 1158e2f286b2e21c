"""Shared code of the reproductions of SQL results. Their expected results come from PostgreSQL 15."""

from psycopg import pq

import support


def execute_statement(connection, statement):
    """Returns "ERROR <SQLSTATE>", or the rows as text with | between the columns, or else the command tag."""
    result = connection.pgconn.exec_(statement.encode())
    if result.status == pq.ExecStatus.COMMAND_OK:
        return result.command_status.decode()
    if result.status != pq.ExecStatus.TUPLES_OK:
        return "ERROR " + (result.error_field(pq.DiagnosticField.SQLSTATE) or b"connection lost").decode()
    rows = [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
    return ["|".join("NULL" if value is None else value.decode() for value in row) for row in rows]


def check_cases(setup, cases):
    """Runs setup and cases in one session of a new cluster, and returns the violations.

    A case is a list of (statement, expected result). If several outcomes are allowed, a step has
    one expected result for each, in the same order in all steps, or else one for all.
    """
    violations = []
    with support.start_cluster(group_count=3, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(setup)
        for case in cases:
            outcome_indexes = range(max(map(len, case), default=1) - 1)
            for statement, *expected in case:
                actual = execute_statement(connection, statement)
                matches = [i for i in outcome_indexes if actual == expected[i % len(expected)]]
                outcome_indexes = matches or outcome_indexes
                if not matches:
                    violations.append(f"{' '.join(statement.split())}: "
                                      f"expected {' or '.join(map(str, expected))}, got {actual}")
    return violations
