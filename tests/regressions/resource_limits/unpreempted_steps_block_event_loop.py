"""Several steps of a statement have no checkpoint, so they block an event loop for seconds and abort its other transactions.

Severity: hang
Trigger: plain use
Promise: L14
Expected: each statement has its result, while another session of the loop waits less than 1.5 s and an open transaction commits.
Got: the other session waits 2 to 12 s, and the coordinator's manager session expires.
Cause: only the first binding of a DDL statement's query reported work, and only once per view. RebindView(), pg_get_viewdef(), the
  arguments of EXECUTE, the text of EXPLAIN, the copies of set_config() and the parser reported none. PostgreSQL's lexer takes
  quadratic time for consecutive signs and comments.
"""

import time

import stress_support
import support

MAX_LATENCY_S = 1.5


def list_test_cases(is_control):
    """Yields each statement with its expected SQLSTATE."""
    def scale_count(count):
        return 2 if is_control else count
    lexer_state = None if is_control else "54001"
    yield "SELECT 1 " + "+-" * scale_count(40_000) + "1", lexer_state
    yield "SELECT 1 " + "/**/" * scale_count(20_000), lexer_state
    yield f"SELECT '{'+-/*' * 10_000}', $${'+' * 10_000}$$ /*{'-*' * 10_000}/ {'-' * 10_000}{'/*' * 10_000}", None
    yield "CREATE TABLE payments (id int PRIMARY KEY, amount numeric)", None
    amounts = ",".join(f"{index}e131000" for index in range(1, scale_count(400)))
    yield f"EXPLAIN SELECT * FROM payments WHERE amount IN ({amounts})", None
    yield "PREPARE test_document (jsonb) AS SELECT $1 IS NULL", None
    yield f"EXECUTE test_document ('[{amounts}]')", None
    yield f"CREATE VIEW wide AS SELECT id IN ({'1,' * scale_count(600_000)}1) FROM payments", None
    yield "SELECT length(definition) FROM pg_views", None
    yield f"CREATE VIEW level_0 AS SELECT id FROM payments WHERE id IN ({'1,' * scale_count(2000)}1)", None
    for level in range(9):
        yield f"CREATE VIEW level_{level + 1} AS SELECT x.id FROM level_{level} x, level_{level} y WHERE x.id = y.id", None
    yield f"""SELECT count(set_config('application.name_' || index, repeat('x', 60000), false))
              FROM generate_series(1, {scale_count(800)}) index""", None
    yield "SELECT " + ", ".join(scale_count(200) * ["set_config('application.name', 'x', false)"]), None


def reproduce(is_control):
    with stress_support.start_single_loop_cluster(query_memory_mb=4096) as cluster:
        connection, writer = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        writer.execute("CREATE TABLE unrelated_rows (id int)")
        probe = stress_support.LatencyProbe(cluster.urls[0], "SHOW timezone")
        probe.start()
        violations = []
        for statement, expected_state in list_test_cases(is_control):
            writer.execute("BEGIN")
            writer.execute("INSERT INTO unrelated_rows VALUES (1)")
            probe.max_latency_s = 0
            error = stress_support.try_execute(connection, statement)
            time.sleep(0.1)
            commit_error = stress_support.try_execute(writer, "COMMIT")
            state = error and error.sqlstate
            summary = f"{statement[:40]}: SQLSTATE {state}, latency {probe.max_latency_s:.2f} s, unrelated COMMIT {commit_error!r:.40}"
            print(summary, flush=True)
            if connection.closed or state != expected_state or commit_error or probe.max_latency_s > MAX_LATENCY_S:
                violations.append(summary)
        return violations


support.run_reproduction(reproduce)
