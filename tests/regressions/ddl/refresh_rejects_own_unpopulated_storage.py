"""An unpopulated materialized view that reads its previous rows through a view can never be refreshed, as after pg_restore.

Severity: promise
Trigger: rare use
Promise: F10, Q1
Expected: as in PostgreSQL 15 and at 3f5e11b6, the query reads no previous rows. A rollback leaves the view unpopulated.
Got: 55000, "materialized view has not been populated".
Cause: DdlEditor::FillMaterializedView() binds the query to the previous definition, which is marked as not populated.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from sql_support import check_cases

SCHEMA = """
CREATE TABLE today (day int);
INSERT INTO today VALUES (1);
CREATE VIEW all_days AS SELECT * FROM today;
CREATE MATERIALIZED VIEW history AS SELECT * FROM all_days WITH NO DATA;
CREATE INDEX ON history (day);
"""
SELF_REFERENCE = "CREATE OR REPLACE VIEW all_days AS SELECT * FROM today UNION SELECT * FROM history"
REFRESH = ("REFRESH MATERIALIZED VIEW history", "REFRESH MATERIALIZED VIEW")


def reproduce(is_control):
    steps = [("BEGIN", "BEGIN"), REFRESH, ("ROLLBACK", "ROLLBACK"), ("SELECT * FROM history", "ERROR 55000"),
             REFRESH, ("SELECT * FROM history", ["1"]),
             ("REFRESH MATERIALIZED VIEW history WITH NO DATA", REFRESH[1]), ("UPDATE today SET day = 2", "UPDATE 1"),
             REFRESH, ("SELECT * FROM history", ["2"])]
    return check_cases(SCHEMA + ("" if is_control else SELF_REFERENCE), [steps])


support.run_reproduction(reproduce)
