"""After ALTER TYPE ... ADD VALUE, a prepared statement with an enum parameter omits the new label from enum_range(), or refuses it with 22P02.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: C6, D17, P1
Expected: A statement that is sent after the acknowledged ALTER TYPE knows the new label.
Got: enum_range($1) returns the labels from the time of PREPARE for the rest of the session. Bind on the other coordinator
    refuses some of the new labels just after their commit.
Cause: src/coordinator/session/query/query_execution.cc:126-127 replans with parameter_types, which keep the enum's old version.
    src/coordinator/session/protocol/extended_query.cc:34-36 parses a parameter with the loop's cached catalog, and no retry follows.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import psycopg

import support


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        administrator, client = (support.connect(url) for url in cluster.urls)
        administrator.execute("CREATE TYPE status AS ENUM ('pending'); CREATE TABLE payments (id int, status status)")
        labels = ["pending"]
        for index in range(100):
            try:
                client.execute("INSERT INTO payments VALUES (1, %s)", [labels[-1]], prepare=not is_control)
            except psycopg.errors.InvalidTextRepresentation:
                violations.append(f"the committed label {labels[-1]} was refused with 22P02")
            label_count = client.execute("SELECT cardinality(enum_range(%s::status))", ["pending"], prepare=not is_control).fetchone()[0]
            if index == 1 and label_count != len(labels):
                violations.append(f"enum_range($1) has {label_count} labels, expected {len(labels)}")
            labels.append(f"label_{index}")
            administrator.execute(f"ALTER TYPE status ADD VALUE '{labels[-1]}'")
    return violations


support.run_reproduction(reproduce)
