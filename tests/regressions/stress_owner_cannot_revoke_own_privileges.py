"""An owner cannot revoke its own privileges, so a migration that makes a ledger append-only fails.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q1, S7 (docs/sql.md, Differences, states that an owner always has every privilege)
Expected: As in PostgreSQL, the REVOKE succeeds and the owner's DELETE gets 42501.
Got: The REVOKE fails with 0A000, and the DELETE succeeds.
Cause: src/sql/ddl/roles.cc:206-210 refuses it, because src/sql/catalog/access.cc:64 gives an owner every privilege without an entry.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("CREATE USER wallet PASSWORD 'wallet'; CREATE TABLE ledger (id int PRIMARY KEY)")
        administrator.execute("GRANT ALL ON ledger TO wallet" if is_control else "ALTER TABLE ledger OWNER TO wallet")
        revoke_error = stress_support.try_execute(administrator, "REVOKE UPDATE, DELETE ON ledger FROM wallet")
        delete_error = stress_support.try_execute(stress_support.connect_as_role(cluster.urls[0], "wallet"), "DELETE FROM ledger")
        return [] if delete_error else [f"DELETE succeeded, expected 42501; the REVOKE gave: {revoke_error}"]


support.run_reproduction(reproduce)
