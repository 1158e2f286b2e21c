"""An INSERT that is sent after an acknowledged ALTER TYPE ... RENAME VALUE stores another enum
label than the one it names.

Severity: loss
Trigger: plain use
Promise: P1, C6, D17
Expected: After 'open' was renamed to 'legacy' and a new 'open' was added, the parameter 'open' is
    stored as 'open'.
Got: On the other coordinator, about 220 of 300 INSERTs commit 'legacy', whether they are
    prepared, unnamed or have a literal. They do not overlap the DDL.
Cause: src/coordinator/session/protocol/extended_query.cc:34-36 parses the parameter with the
    event loop's cached catalog, before the snapshot. UpdateEnumParameters()
    (query/query_execution.cc:62) then keeps the old rank instead of parsing the text again. It
    combines the causes of data_types/prepared_statement_uses_outdated_enum and
    ddl/waiter_behind_rename_value_stores_new_label, but needs no overlap with the DDL. Unnamed
    statements and literals probably reach UpdateEnumParameters() because the event loop still
    lists the DDL's table lock.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support

ATTEMPT_COUNT = 300
MODES = ["prepared", "unnamed", "literal"]


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        migration, application = (support.connect(url) for url in cluster.urls)
        for index in range(ATTEMPT_COUNT):
            enum_name, table_name = f"status_{index}", f"payments_{index}"
            migration.execute(f"CREATE TYPE {enum_name} AS ENUM ('open', 'settled')")
            migration.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY, status {enum_name})")
            insert = f"INSERT INTO {table_name} VALUES (%s, %s)"
            application.execute(insert, [1, "settled"], prepare=True)
            migration.execute(f"ALTER TYPE {enum_name} RENAME VALUE 'open' TO 'legacy'; "
                              f"ALTER TYPE {enum_name} ADD VALUE 'open'")
            if is_control:
                application.execute(f"TABLE {table_name}")  # Refreshes the cached catalog.
            mode = MODES[index % len(MODES)]
            if mode == "literal":
                application.execute(insert % (2, "'open'"))
            else:
                application.execute(insert, [2, "open"], prepare=mode == "prepared")
            status = support.fetch_value(migration, f"SELECT status FROM {table_name} WHERE id = 2")
            if status != "open":
                violations.append(f"attempt {index}, {mode}: 'open' was stored as {status!r}")
    return violations


support.run_reproduction(reproduce)
