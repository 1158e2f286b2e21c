"""A statement that is canceled or times out no longer returns its unused sequence values.

Severity: minor (a regression against 45c4b11)
Trigger: plain use, with statement_timeout or a cancel request
Promise: docs/sql.md, Sequences: unused values become a gap only if another session drew meanwhile.
Expected: 5001 after a statement that drew 5000 values, as in PostgreSQL and 45c4b11.
Got: 8193. Each canceled statement loses up to 16,383 values.
Cause: since 7cf80e2, SequenceState::FinishStatement() uses run_interruptibly_. In
    Session::RecoverFromError() the interrupter still holds its reason, so nothing is sent.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support


def reproduce(is_control):
    failure = "1 / (5000 - g)" if is_control else "pg_sleep(g / 5000 * 60)"
    return sql_support.check_cases("CREATE SEQUENCE ids; SET statement_timeout = '5s'", [[
        (f"SELECT nextval('ids'), CASE WHEN g = 5000 THEN ({failure})::text END "
         "FROM generate_series(1, 5000) g", "ERROR 22012" if is_control else "ERROR 57014"),
        ("SELECT nextval('ids')", ["5001"]),
    ]])


if __name__ == "__main__":
    support.run_reproduction(reproduce)
