"""One statement with a large plan fragment blocks a primary's event loop, causes an election and aborts other clients' transactions.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14, P5
Expected: The statement runs or is refused; the primary stays, and a transaction on another coordinator commits.
Got: After the SELECT, the group has another primary, and the unrelated COMMIT gets 40001. The UPDATE did the same in one run
  with one event loop and without the padding.
Cause: src/datanode/coordinator_link.cc:112 decodes and validates a fragment of up to 128 MiB in one step on the loop. Shared
  subexpressions are encoded once per use (expression.cc:169), and long numerics are parsed from text (row_encoding.cc:66).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster(query_memory_mb=1024, cache_size_mb=64) as cluster:
        connection, writer = support.connect(cluster.urls[0]), support.connect(cluster.urls[1])
        expression = f"coalesce({', '.join(['amount'] * (10 if is_control else 2000))})"
        amounts = ",".join(f"{index}e{1 if is_control else 131000}" for index in range(1, 900))
        connection.execute(f"CREATE TABLE payments (id int PRIMARY KEY, amount numeric, copy numeric GENERATED ALWAYS AS ({expression}) STORED)")
        connection.execute("CREATE TABLE unrelated_rows (name text PRIMARY KEY)")
        padding = f"/*{' ' * 270000}*/"  # A text above 256 KiB is planned off the coordinator's event loop.
        statements = {"UPDATE": f"UPDATE {padding} payments SET amount = {expression}",
                      "SELECT": f"SELECT {padding} count(*) FROM payments WHERE amount IN ({amounts})"}
        violations = []
        for name, statement in statements.items():
            primary_name = cluster.get_nodes(group=0, state="primary")[0]["name"]
            writer.execute("BEGIN")
            writer.execute("INSERT INTO unrelated_rows VALUES (%s)", [name])
            stress_support.try_execute(connection, statement)
            time.sleep(3)
            if error := stress_support.try_execute(writer, "COMMIT"):
                violations.append(f"after the {name}, an unrelated COMMIT failed with {error.sqlstate}: {error}")
            support.wait_until(lambda: cluster.get_nodes(group=0, state="primary"))
            if not cluster.get_nodes(name=primary_name, state="primary"):
                violations.append(f"after the {name}, {primary_name} is no longer the primary")
        return violations


support.run_reproduction(reproduce)
