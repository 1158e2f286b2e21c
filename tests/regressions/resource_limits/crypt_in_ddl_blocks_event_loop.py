"""crypt() in the default of a new column or in a partition's bound runs on the event loop.

Severity: hang
Trigger: rare use
Promise: L14; F17
Expected: the DDL stores the hash, and other sessions are served while it is computed.
Got: the loop is blocked for each hash.
Cause: EvaluateWithBoundedCost() ran the job of RunOffLoop() in place.
"""

import stress_support
import support

SALT = "$2a${cost:02}$abcdefghijklmnopqrstuu"


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("CREATE EXTENSION pgcrypto")
        administrator.execute("CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1)")
        administrator.execute("CREATE TABLE hashes (hash text PRIMARY KEY) PARTITION BY LIST (hash)")
        cheap_call = f"crypt('secret', '{SALT.format(cost=4)}')"
        administrator.execute(f"ALTER TABLE users ADD hash text DEFAULT {cheap_call}")
        administrator.execute(f"CREATE TABLE cheap_hashes PARTITION OF hashes FOR VALUES IN ({cheap_call})")
        administrator.execute("INSERT INTO hashes SELECT hash FROM users")
        if support.fetch_value(administrator, f"SELECT count(*) FROM cheap_hashes WHERE hash = {cheap_call}") != 1:
            return ["the default or the partition's bound differs from the result of crypt()"]
        calls = [f"crypt('secret {index}', '{SALT.format(cost=4 if is_control else 14)}')" for index in range(10)]

        def run_ddl(connection):
            stress_support.try_execute(connection, "ALTER TABLE users " + ", ".join(f"ADD hash_{index} text DEFAULT {call}" for index, call in enumerate(calls)))
            stress_support.try_execute(connection, f"CREATE TABLE other_hashes PARTITION OF hashes FOR VALUES IN ({', '.join(calls)})")

        return stress_support.find_event_loop_stall(cluster, run_ddl)


support.run_reproduction(reproduce)
