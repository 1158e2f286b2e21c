"""A timeout or a cancellation of a procedure or DO block that runs REFRESH or CREATE TABLE AS corrupts the coordinator's heap.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L14, C10
Expected: each call gives 57014, and the coordinator keeps running.
Got: within a few calls, SIGSEGV or SIGABRT, also in a later, unrelated deallocation, or an event loop that spins forever on a corrupted map.
Cause: ExecuteDdl() (ddl.cc:109) runs under Interrupter::RunInterruptibly(). In a function, the DDL's RunComputation() joins the
  caller's computation (loop_computation.h:72), whose fiber can be suspended at a checkpoint inside the DDL's coroutines.
  InterruptStatement() (session_state.cc:174) schedules the interrupter first, and Awaiter::Run() (interrupter.h:42) destroys those
  coroutines and their execution. ~LoopComputation() then unwinds the fiber through the freed frames, and frees their objects again.
  It applies to all DDL in a function, DO block or trigger, and to a cancel request too.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import concurrent.futures

import memory_support
import support

CALL_COUNT = 60
SCHEMA = """
CREATE FUNCTION make_label(id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN md5(id::text) || repeat('x', 50); END $$;
CREATE MATERIALIZED VIEW summary AS SELECT max(make_label(id)) AS label FROM generate_series(1, 100000000) id WITH NO DATA;
CREATE PROCEDURE refresh_summary() LANGUAGE plpgsql AS $$ BEGIN REFRESH MATERIALIZED VIEW summary; END $$;
"""
REFRESH = "REFRESH MATERIALIZED VIEW summary"
COPY = "CREATE TABLE labels AS SELECT id, md5(id::text) FROM generate_series(1, 100000000) id"


def reproduce(is_control):
    statements = [REFRESH, COPY] if is_control else ["CALL refresh_summary()", f"DO $$ BEGIN {COPY}; END $$"]
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0], prepare_threshold=None)
        connection.execute(SCHEMA)
        connection.execute("SET statement_timeout = '100ms'")
        pool = concurrent.futures.ThreadPoolExecutor(1)
        for index in range(CALL_COUNT):
            statement = statements[2 * index // CALL_COUNT]
            try:
                sqlstate = pool.submit(memory_support.get_sqlstate, connection, statement).result(timeout=20)
            except concurrent.futures.TimeoutError:
                sqlstate = "no response within 20 s"
            if sqlstate != "57014":
                return [f"call {index + 1}, {statement[:40]!r}: {sqlstate}; coordinator-0 logged: {memory_support.find_crash_line(cluster)}"]
        return []


support.run_reproduction(reproduce)
