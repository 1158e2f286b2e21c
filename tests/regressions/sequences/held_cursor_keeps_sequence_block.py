"""After an autocommit DECLARE ... WITH HOLD that calls nextval(), the session's next nextval()
ignores another session's acknowledged setval(), and two sessions draw the same value.

Severity: wrong
Trigger: plain use
Promise: D15, C7, Q1
Expected: After setval('numbers', 5), two sessions draw 6 and 7, as in PostgreSQL.
Got: Both draw 6.
Cause: src/coordinator/session/state/transaction_block.cc:240 reads the cursor during the implicit
    commit, after statement/statement_runner.cc:157 has returned the unused values. The session
    keeps the rest of its block for its next statement.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        holder, other = (support.connect(cluster.urls[0]) for _ in range(2))
        holder.execute("CREATE SEQUENCE numbers")
        prefix = "" if is_control else "DECLARE batch CURSOR WITH HOLD FOR "
        holder.execute(prefix + "SELECT nextval('numbers') FROM generate_series(1, 5)")
        other.execute("SELECT setval('numbers', 5)")
        values = [support.fetch_value(connection, "SELECT nextval('numbers')")
                  for connection in (other, holder)]
        return [] if values == [6, 7] else [f"expected the values [6, 7], got {values}"]


support.run_reproduction(reproduce)
