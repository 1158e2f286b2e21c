"""An interactive transaction on 9 busy rows never commits, however often its client repeats it on the same connection.

Severity: promise (starvation)
Trigger: plain use, such as a batch of payouts between busy accounts
Promise: G18 (docs/clients.md: the retry waits for "each row on which it has conflicted", and "cannot conflict on those rows again")
Expected: at most one conflict per row, so attempt 10 commits. With 8 rows (the control), attempt 9 does.
Got: attempt 10 conflicts on row 1 again, attempt 11 on row 2, and so on without end.
Cause: RowReservations::AddRow() (src/coordinator/transaction/row_reservations.cc) keeps only the last kMaxRowCount = 8 conflicts.
No document names this limit.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib

import psycopg

import support

UPDATE_ACCOUNT = "UPDATE accounts SET balance = balance + 1 WHERE id = %s"
MAX_ATTEMPT_COUNT = 27


def reproduce(is_control):
    account_ids = range(1, 9 if is_control else 10)
    with support.start_cluster() as cluster:
        client, competitor = [support.connect(url, prepare_threshold=None) for url in cluster.urls]
        client.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        client.execute("INSERT INTO accounts SELECT id, 0 FROM generate_series(1, 9) AS id")
        competitor.execute("SET lock_timeout = '5ms'")
        conflicting_ids = []
        for _ in range(MAX_ATTEMPT_COUNT):
            try:
                with client.transaction():
                    client.execute("SELECT count(*) FROM accounts")
                    for account_id in account_ids:  # Changes each row that the retry has not reserved.
                        with contextlib.suppress(psycopg.errors.LockNotAvailable):
                            competitor.execute(UPDATE_ACCOUNT, [account_id])
                    for account_id in account_ids:
                        client.execute(UPDATE_ACCOUNT, [account_id])
                return []
            except psycopg.errors.SerializationFailure:
                conflicting_ids.append(account_id)
        return [f"all {MAX_ATTEMPT_COUNT} attempts got 40001, on rows {conflicting_ids}"]


support.run_reproduction(reproduce)
