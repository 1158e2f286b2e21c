"""A transaction that truncates a published table many times fails at its COMMIT with 54000.

Severity: needless failure
Trigger: plain use
Promise: sql.md: TRUNCATE is transactional, and the limit of a catalog change applies to the changed definitions.
Expected: the commit succeeds, because the transaction changes one definition.
Got: 54000, "catalog change of N bytes exceeds the limit of 16777216 bytes per transaction".
Cause: DdlEditor::RecordEndedRoutes() adds an intermediate catalog for each truncation, also if every publication sends it, and all count toward that limit.
"""

import support
from sql_support import execute_statement

COLUMN_COUNT = 200
TRUNCATION_COUNT = 3000


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        columns = ", ".join(f"imported_attribute_{index} text" for index in range(COLUMN_COUNT))
        connection.execute(f"CREATE TABLE staging (id int PRIMARY KEY, {columns})")
        if not is_control:
            connection.execute("CREATE PUBLICATION feed FOR ALL TABLES")
        actual = execute_statement(connection, f"""
            DO $$ BEGIN
                FOR batch IN 1..{TRUNCATION_COUNT} LOOP TRUNCATE staging; INSERT INTO staging (id) VALUES (batch); END LOOP;
            END $$""")
        return [] if actual == "DO" else [f"{TRUNCATION_COUNT} truncations gave {actual}"]


support.run_reproduction(reproduce)
