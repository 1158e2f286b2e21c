"""The error position of an invalid literal without a cast is that of the operator or the call that converts it.

Severity: imprecise error
Trigger: common use
Promise: Q1
Expected: the position of the literal, as in PostgreSQL 15.
Got: 22P02 with the position of the operator or the function name.
Cause: a bound constant has no position, so BindExpression() in src/sql/binder/bind_expression.cc adds that of the failed node.
Control: each literal has a cast.
Open: yes
"""

from psycopg import pq

import support


def reproduce(is_control):
    literal = "'x'::int" if is_control else "'x'"
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster, support.connect(cluster.urls[0]) as connection:
        for statement in (f"SELECT 1={literal}", f"SELECT coalesce(1, {literal})"):
            result = connection.pgconn.exec_(statement.encode())
            actual = int(result.error_field(pq.DiagnosticField.STATEMENT_POSITION))
            expected = statement.index(literal) + 1
            if actual != expected:
                violations.append(f"{statement}: expected error position {expected}, got {actual}")
    return violations


support.run_reproduction(reproduce)
