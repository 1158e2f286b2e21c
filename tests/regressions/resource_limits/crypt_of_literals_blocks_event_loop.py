"""crypt() with literal arguments runs on the event loop, so it blocks all sessions, ignores statement_timeout and aborts others' transactions.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14; F17 (`crypt` with `bf` up to cost 16); "Cancellation and statement_timeout take effect at the next turn" (docs/query-execution.md)
Expected: other sessions are served and commit while the hashes are computed, as they do if the arguments are parameters.
Got: the loop is blocked for the whole time: 0.25 s for each hash at the usual cost 12, and 3 s at cost 15. A driver that inserts parameters into the text,
  such as psycopg2, sends literals whenever the application supplies the salt or the stored hash. After a few seconds the manager expires the coordinator's session, and unrelated transactions fail.
  It also happens for INSERT ... VALUES, ADD COLUMN ... DEFAULT and a partition's bound.
Cause: IsTooExpensiveToPlan() (src/sql/expression/constant_folding.cc:29) estimates crypt() by the size of its arguments, so the planner folds it. Planning starts on
  the loop within TryWithBoundedCost() (src/coordinator/session/query/query_execution.cc:56), whose RunOffLoop() (src/common/stoppable_job.cc:35) runs the job
  in place and counts no cost. EvaluateWithBoundedCost() (src/sql/expression/bounded_evaluation.cc:12) has the same mistake.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import stress_support
import support

USER_COUNT = 40


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("CREATE EXTENSION pgcrypto")
        administrator.execute("CREATE TABLE users (id int PRIMARY KEY, password_hash text)")
        salt = support.fetch_value(administrator, "SELECT gen_salt('bf', 12)")
        salt_expression = "%(salt)s" if is_control else f"'{salt}'"
        statement = "INSERT INTO users VALUES " + ", ".join(f"({index}, crypt('password {index}', {salt_expression}))" for index in range(USER_COUNT))
        return stress_support.find_event_loop_stall(
            cluster, lambda connection: stress_support.try_execute(connection, statement, {"salt": salt} if is_control else None))


support.run_reproduction(reproduce)
