"""A switchover of a data group releases the advisory lock of an idle transaction, so two clients hold one exclusive lock.

Severity: wrong answer (mutual exclusion; the first holder cannot commit, so no rows are wrong)
Trigger: ordinary fault (any change of a data primary), after the event loop has run the same transaction 3 times
Promise: G25; docs/locks.md, Advisory locks, ends locks early only when the coordinator's manager session expires
Expected: the lock stays until its client ends the transaction or gets an error, as it does if no prepare was predicted.
The client may rely on it for work outside the database, such as a call to a bank.
Got: within 0.5 s of the switchover, pg_try_advisory_xact_lock() of a second client returns true. The holder is still
connected and in its transaction, and its SELECT 1 succeeds. It gets 40001 only at its next table access or COMMIT.
Cause: DistributedTransaction::HandleEarlyPrepareTimeout() (src/coordinator/transaction/distributed_transaction.cc) repeats every
500 ms after an early prepare, also when that was withdrawn long ago. On a lost link it calls Abort(), which finishes the ID at the
manager and thereby releases all table locks and advisory locks, although no statement is running that could report it.
Repeats: 3 of 3 runs; control 0 of 2. The control has the same switchover, without the earlier transactions.
"""

import time

import support

WARM_UP_COUNT = 5
TRY_LOCK_QUERY = "SELECT pg_try_advisory_xact_lock(42)"


def start_job(connection):
    connection.execute("BEGIN")
    connection.execute("SELECT pg_advisory_xact_lock(42)")
    connection.execute("UPDATE jobs SET run_count = run_count + 1 WHERE id = 1")


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=2, event_loop_count=1) as cluster:
        holder, competitor = [support.connect(url, prepare_threshold=None) for url in cluster.urls]
        holder.execute("CREATE TABLE jobs (id int PRIMARY KEY, run_count int)")
        holder.execute("INSERT INTO jobs VALUES (1, 0)")
        for _ in range(0 if is_control else WARM_UP_COUNT):
            start_job(holder)
            holder.execute("COMMIT")
        start_job(holder)
        time.sleep(1.5)  # The early prepare is withdrawn after 0.5 s.
        assert not support.fetch_value(competitor, TRY_LOCK_QUERY)
        cluster.run_command("switchover", cluster.get_nodes(group=0, state="standby")[0]["name"])
        if not support.wait_until(lambda: support.fetch_value(competitor, TRY_LOCK_QUERY), timeout_s=3):
            return []
        holder.execute("SELECT 1")
        return [f"a second client got lock 42, while its holder has had no error and is {holder.info.transaction_status.name}"]


support.run_reproduction(reproduce)
