"""A SERIALIZABLE transaction that looks up ten or more keys through an index gets 40001 for a write to a key that it has not searched.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: I7; serializable.md lists every other cause of 40001, and advises to "give each search an index"
Expected: both transactions commit, since they use different accounts. They do if the reader names 5 accounts instead of 20.
Got: 40001 "due to read/write dependencies", for an IN list and for a join.
Cause: src/sql/executor/range_reader.cc:29. After 8 ascending ranges, one cursor runs to the index's end and reads 128 rows ahead.
  RecordingCursor (src/datanode/recording_access.cc) records all that it has returned, including the gaps between the ranges.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import isolation_support
import support

SCHEMA = """
CREATE TABLE entries (id serial PRIMARY KEY, account int, amount int);
CREATE INDEX ON entries (account);
INSERT INTO entries (account, amount) SELECT account, 1 FROM generate_series(1, 100) account, generate_series(1, 3);
CREATE TABLE accounts (customer int, account int, PRIMARY KEY (customer, account));
CREATE TABLE reports (id serial PRIMARY KEY, total bigint);
"""
WRITTEN_ACCOUNT = 50


def reproduce(is_control):
    violations = []
    accounts = ", ".join(str(account) for account in range(1, 6 if is_control else 21))
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        reader, writer = (isolation_support.connect_at_level(cluster.urls[0], "serializable") for _ in range(2))
        reader.execute(f"{SCHEMA} INSERT INTO accounts SELECT 1, unnest(ARRAY[{accounts}])")
        for source in [f"entries WHERE account IN ({accounts})", "accounts JOIN entries USING (account) WHERE customer = 1"]:
            reader.execute(f"BEGIN; INSERT INTO reports (total) SELECT sum(amount) FROM {source}")
            writer.execute(f"INSERT INTO entries (account, amount) VALUES ({WRITTEN_ACCOUNT}, 1)")
            if error := isolation_support.get_sql_state(lambda: reader.execute("COMMIT")):
                violations.append(f"after a read of {source} and a write of account {WRITTEN_ACCOUNT}, COMMIT gave {error}")
    return violations


support.run_reproduction(reproduce)
