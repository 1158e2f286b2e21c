"""A role with only INSERT on a table can call nextval() on its identity sequence, on which it has no privilege.

Open: see the known issues in README.md.
Severity: security
Trigger: plain use
Promise: S7, D12 (docs/sql.md, Roles, states the difference)
Expected: 42501, as in PostgreSQL.
Got: The role exhausts the sequence without writing a row, and the owner's INSERT then fails with 2200H.
Cause: src/sql/catalog/catalog_functions.cc:151-164 skips the privilege check for every call, not only for the column's default.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("CREATE USER clerk PASSWORD 'clerk'; CREATE TABLE entries (id smallint GENERATED ALWAYS AS IDENTITY, amount int)")
        if not is_control:
            administrator.execute("GRANT INSERT ON entries TO clerk")
        clerk = stress_support.connect_as_role(cluster.urls[0], "clerk")
        if stress_support.try_execute(clerk, "SELECT max(nextval('entries_id_seq')) FROM generate_series(1, 32767)"):
            return []
        error = stress_support.try_execute(administrator, "INSERT INTO entries (amount) VALUES (1)")
        return [f"nextval() succeeded without a privilege on the sequence; the owner's next INSERT gave: {error}"]


support.run_reproduction(reproduce)
