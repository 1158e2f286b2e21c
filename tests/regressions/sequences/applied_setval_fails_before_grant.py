"""A setval() that directly precedes a GRANT on its sequence takes effect, but gives 40001.

Severity: needless failure, minor
Trigger: plain use
Promise: Q1 (D16 allows 40001 from an altered sequence, but a GRANT changes no value)
Expected: setval() succeeds, as in PostgreSQL 15.
Got: 40001 for about 1 call in 10 beside a loop of GRANT and REVOKE.
Cause: ManagerProxy::UpdateSequence() (src/coordinator/transaction/manager_proxy.cc) fails whenever the reply brings a newer version of
  the sequence, also if rejected_sequence_indexes lacks the operation.
Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 1 of 1.
"""

import threading

import support
from commit_support import run_query_string


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        writer, administrator = (support.connect(url) for url in cluster.urls)
        writer.execute("CREATE SEQUENCE numbers; CREATE SEQUENCE other_numbers; CREATE ROLE clerk")
        sequence_name = "other_numbers" if is_control else "numbers"
        is_finished = threading.Event()

        def change_privileges():
            while not is_finished.is_set():
                administrator.execute(f"GRANT USAGE ON {sequence_name} TO clerk")
                administrator.execute(f"REVOKE USAGE ON {sequence_name} FROM clerk")

        thread = threading.Thread(target=change_privileges, daemon=True)
        thread.start()
        violations = []
        for value in range(100, 30100, 100):
            writer.execute("BEGIN; SELECT 1")
            response = run_query_string(writer, f"SELECT setval('numbers', {value})")
            writer.execute("ROLLBACK")
            if response.sqlstate and support.fetch_value(writer, "SELECT nextval('numbers')") > value:
                violations.append(f"setval({value}) took effect, but gave {response.sqlstate}")
                break
        is_finished.set()
        thread.join()
        return violations


support.run_reproduction(reproduce)
