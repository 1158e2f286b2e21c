"""Nested calls and pending notifications are charged to no memory limit, so a trigger that fires itself in many sessions exhausts the coordinator's memory.

Open: see the known issues in README.md.
Severity: crash
Trigger: rare use
Promise: L12 (`query_memory_mb` bounds a node; the largest consumer gets 53200); L14
Expected: with query_memory_mb = 128, the statements get 53200 or 54001, and the RSS stays under 700 MB.
Got: each case takes over 1.4 GB, in proportion to the sessions or the depth.
  1. An AFTER UPDATE trigger that updates its own row, a common mistake, takes about 10 MB in each session before it reaches the depth of 1,000.
  2. One session takes 15 MB for each level of a recursive function whose RAISE has the call as a later argument, which is 15 GB at the limit.
  3. Each open transaction keeps up to 16 MiB of notifications.
Cause: RoutineFrame (src/coordinator/session/routine/routine_frame.cc:27) charges neither itself nor its portals, executions and coroutine frames.
  Interpreter::Run(const Raise&) (src/sql/routine/interpreter.cc:365) holds the partial message in a std::string during the next argument's evaluation.
  ChannelCommands::Add() (src/coordinator/session/state/channel_commands.h:20) has only a limit for each transaction.
Repeats: 3 of 3 runs; control 0 of 2.
"""

from concurrent.futures import ThreadPoolExecutor

import stress_support
import support

RSS_LIMIT_MB = 700
SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, version int);
INSERT INTO accounts SELECT id, 0 FROM generate_series(0, 999) id;
CREATE FUNCTION increment_version() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN UPDATE accounts SET version = version + 1 WHERE id = NEW.id; RETURN NULL; END $$;
CREATE TRIGGER increment_version AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION increment_version();
CREATE FUNCTION log_depth(depth int, message text) RETURNS int LANGUAGE plpgsql AS $$
    BEGIN IF depth > 0 THEN RAISE DEBUG '% %', message, log_depth(depth - 1, message); END IF; RETURN depth; END $$"""


def run_case(name, session_count, statement):
    """Runs `statement` in session_count sessions at once, each with its own {session_index}."""
    with stress_support.start_single_loop_cluster(query_memory_mb=128) as cluster:
        support.connect(cluster.urls[0]).execute(SCHEMA)
        connections = [support.connect(cluster.urls[0]) for _ in range(session_count)]

        def run_sessions():
            with ThreadPoolExecutor(session_count) as pool:
                for index, connection in enumerate(connections):
                    pool.submit(stress_support.try_execute, connection, statement.format(session_index=index))

        return [f"{name}: {violation}" for violation in stress_support.find_memory_growth(cluster, run_sessions, RSS_LIMIT_MB, timeout_s=40)]


def reproduce(is_control):
    return [
        *run_case("recursive trigger", 1 if is_control else 300, "UPDATE accounts SET version = 1 WHERE id = {session_index}"),
        *run_case("nested RAISE", 1, f"SELECT log_depth({1 if is_control else 500}, repeat('x', 15000000))"),
        *run_case("pending notifications", 1 if is_control else 150,
                  "BEGIN; SELECT count(pg_notify('events', repeat('x', 7000) || id)) FROM generate_series(1, 2000) id")]


support.run_reproduction(reproduce)
