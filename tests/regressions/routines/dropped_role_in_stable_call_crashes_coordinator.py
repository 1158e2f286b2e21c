"""At READ COMMITTED, the coordinator crashes if the role of SET ROLE is dropped while a condition's stable function calls a volatile one.

Open: see the known issues in README.md.
Severity: crash
Trigger: rare use
Promise: L14; functions.md: only the error of a call that no row needs may be omitted
Expected: 42704, as without the stable call, or the query's result.
Got: SIGSEGV in CallRoutine().
Cause: the volatile function's query takes a new snapshot. LoadCatalog() (transaction_block.cc:87) resets `catalog_`, and then fails with
  42704. IsEvaluationError() (execution.cc:18) takes that for an error of the call, so RunInitialSteps() defers it and continues
  in the aborted transaction. The next call dereferences the null catalog (routine_call.cc:20), as any function that reads it would.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import threading

import memory_support
import support

SCHEMA = """
CREATE ROLE tenant;
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO accounts VALUES (1);
GRANT SELECT ON accounts TO PUBLIC;
CREATE FUNCTION count_accounts() RETURNS int LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_sleep(3); RETURN (SELECT count(*) FROM accounts); END $$;
CREATE FUNCTION get_last_id() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN count_accounts(); END $$;
CREATE FUNCTION get_version() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
"""


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        administrator, client = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        administrator.execute(SCHEMA)
        client.execute("SET ROLE tenant")
        client.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        threading.Timer(1, administrator.execute, ["CREATE ROLE other" if is_control else "DROP ROLE tenant"]).start()
        sqlstate = memory_support.get_sqlstate(client, "SELECT get_version(), (SELECT id FROM accounts WHERE id = get_last_id())")
        if sqlstate in ("00000", "42704"):
            return []
        support.wait_until(lambda: memory_support.find_crash_line(cluster), timeout_s=3)
        return [f"the query gave {sqlstate}; coordinator-0 logged: {memory_support.find_crash_line(cluster)}"]


support.run_reproduction(reproduce)
