"""An error of a BEFORE INSERT row trigger in COPY FROM names no line.

Severity: missing error context
Trigger: plain use
Promise: C12
Expected: "COPY payments, line 3" in the context, as in PostgreSQL 15.
Got: only the line of the function.
Cause: RunCopyFrom() in src/coordinator/session/copy/copy_statement.cc adds a line only from failed_row_index, which only a data node's error sets.
"""

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster() as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, amount int CHECK (amount > 0))")
        if not is_control:
            connection.execute("""CREATE FUNCTION check_amount() RETURNS trigger LANGUAGE plpgsql AS
                $$ BEGIN IF NEW.amount <= 0 THEN RAISE check_violation; END IF; RETURN NEW; END $$""")
            connection.execute("CREATE TRIGGER check_amount BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION check_amount()")
            # It fires first and skips line 1. The WHERE condition skips line 2.
            connection.execute("CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
            connection.execute("CREATE TRIGGER a_skip BEFORE INSERT ON payments FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION skip_row()")
        try:
            with connection.cursor().copy("COPY payments FROM STDIN (FORMAT csv) WHERE id <> 2") as copy:
                copy.write("1,5\n2,5\n3,-5\n4,5\n")
        except psycopg.errors.CheckViolation as error:
            has_line = "COPY payments, line 3" in (error.diag.context or "")
            return [] if has_line else [f"expected line 3 of the data, got {error.diag.context}"]
    return ["COPY accepted a negative amount"]


support.run_reproduction(reproduce)
