"""A statement timeout that expires while the coordinator decodes another session's DDL aborts the whole transaction, despite its savepoint.

Severity: needless failure
Trigger: plain use. A transaction starts with a lock and a savepoint, and another session then commits over 64 KiB of unrelated definitions.
Promise: C16 (a timeout keeps the savepoints), Q1
Expected: the first query gives 57014, and ROLLBACK TO SAVEPOINT succeeds, as it does after small DDL (--control) and on 7fa759d.
Got: ROLLBACK TO SAVEPOINT gives 25P02, "transaction is aborted", which clients do not retry.
Cause: TransactionBlock::LoadCatalog() (src/coordinator/session/state/transaction_block.cc) waits interruptibly for the decoding,
  and ConfirmSnapshot() aborts the transaction after any of its errors.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import stress_support
import support

ELEMENT_COUNT = 100_000
TABLE_COUNT = 40


def reproduce(is_control):
    with support.start_cluster(group_count=1, event_loop_count=1) as cluster:
        migrator, client = (support.connect(url) for url in cluster.urls)
        elements = ",".join(["NULL"] * (1 if is_control else ELEMENT_COUNT))
        migrator.execute(f"CREATE TABLE accounts (id int); CREATE TABLE template (amount numeric CHECK (amount <> ALL ('{{{elements}}}')))")
        for statement in ("BEGIN", "SELECT pg_advisory_xact_lock(1)", "SAVEPOINT before_query", "SET LOCAL statement_timeout = 50"):
            client.execute(statement)
        migrator.execute(";".join(f"CREATE TABLE table_{index} (LIKE template INCLUDING ALL)" for index in range(TABLE_COUNT)))
        error = stress_support.try_execute(client, "SELECT count(*), pg_sleep(1) FROM accounts")
        if error is None or error.sqlstate != "57014":
            return [f"the query gave {error}; expected 57014"]
        error = stress_support.try_execute(client, "ROLLBACK TO before_query; SELECT count(*) FROM accounts; COMMIT")
        return [f"after the timeout, ROLLBACK TO SAVEPOINT gave {error.sqlstate}: {error}"] if error else []


support.run_reproduction(reproduce)
