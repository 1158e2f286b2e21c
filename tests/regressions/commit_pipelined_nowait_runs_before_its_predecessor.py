"""In one query string, NOWAIT fails and SKIP LOCKED skips a row that is free once the preceding statement has its lock.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: G19, G24
Expected: as when the statements run in order, the second statement returns its row.
Got: 55P03 from NOWAIT, and no row from SKIP LOCKED.
Cause: src/sql/executor/request_pattern.cc:73 ignores the wait policy, so the second statement starts early on another
  group while the first one still waits for the holder of both rows.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, open_transaction, start_query_string


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        ids_by_group = create_accounts(connection)
        first_id, second_id = ids_by_group[1][0], ids_by_group[1 if is_control else 0][1]
        for policy in ["NOWAIT", "SKIP LOCKED"]:
            responses = []
            for _ in range(3):  # The holder's two groups release its locks at slightly different times.
                holder = open_transaction(cluster.urls[1], f"SELECT 1 FROM accounts WHERE id IN ({first_id}, {second_id}) FOR UPDATE")
                future = start_query_string(connection, f"""
                    SELECT balance FROM accounts WHERE id = {first_id} FOR UPDATE;
                    SELECT balance FROM accounts WHERE id = {second_id} FOR UPDATE {policy}""")
                holder.execute("ROLLBACK")
                responses.append(future.result(40))
            if all(response.row_sets != [[["100"]], [["100"]]] for response in responses):
                violations.append(f"{policy} gave {responses[0].sqlstate or responses[0].row_sets}")
    return violations


support.run_reproduction(reproduce)
