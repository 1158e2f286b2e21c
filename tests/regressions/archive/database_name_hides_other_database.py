"""If database_name is set to the name of a further database, its clients silently read and write the configured one, and its backup copies that one.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: "To rename it, change the key and restart the coordinators" (docs/configuration.md); O26, `verify` checks every database
Expected: the coordinator refuses the name, as PostgreSQL gives 42P04, or the name keeps its database. An operator makes this mistake to get
  replication slots for a restored database, since those exist only in the configured one.
Got: the coordinator starts without a warning, and pg_database lists the name twice. The URL now returns the other database's balance, and takes its writes.
  `backup` and `cluster verify` exit with 0, and neither reads nor names the hidden database.
Cause: ResolveDatabase() (src/sql/catalog/stored_settings.cc:34) returns the first match, which is the configured database, and nothing compares the key with
  the catalog. ReadSteps() in backup.cc and OpenSession() in verify.cc list the other databases by `datname <> current_database()`.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support
import upgrade_support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        wallet_url = upgrade_support.replace_database(cluster.urls[0], "wallet")
        operator_support.run_statements(cluster.urls[0], ["CREATE DATABASE wallet"])
        for url, balance in ((cluster.urls[0], 0), (wallet_url, 100)):
            operator_support.run_statements(url, ["CREATE TABLE accounts (id int PRIMARY KEY, balance int)", f"INSERT INTO accounts VALUES (1, {balance})"])
        cluster.run_command("down")
        operator_support.write_settings(cluster.directory, database_name="former_wallet" if is_control else "wallet")
        if cluster.run_command("up", "--timeout", 20, check=False).returncode != 0:
            return []
        actual = operator_support.fetch_outcome(wallet_url, "SELECT balance FROM accounts")
        if isinstance(actual, str) or actual == [(100,)]:  # A refused login is a right result too.
            return []
        names = operator_support.fetch_outcome(wallet_url, "SELECT datname FROM pg_database")
        return [f"the database wallet returns {actual}; expected [(100,)]. pg_database has {names}"]


support.run_reproduction(reproduce)
