"""ROW_COUNT after WITH ... (UPDATE ...) SELECT ... INTO is the query's full row count instead of 1.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: 1, as in PostgreSQL 15.
Got: 3.
Cause: RoutineFrame::ReadResult() applied max_row_count only to a query that can stop early.
"""

import support
from sql_support import check_cases

SETUP = """CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts VALUES (1, 0), (2, 0), (3, 0);
    CREATE FUNCTION count_rows(max_id int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE first_id int; selected_count int;
    BEGIN
      WITH updated AS (UPDATE accounts SET balance = 1 WHERE id <= max_id RETURNING id) SELECT id INTO first_id FROM updated;
      GET DIAGNOSTICS selected_count = ROW_COUNT;
      RETURN selected_count;
    END $$;
    CREATE PROCEDURE get_fee(OUT fee int) LANGUAGE plpgsql AS 'BEGIN fee := 1; END';
    CREATE FUNCTION count_before_call() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE fee int; selected_count int;
    BEGIN
      PERFORM FROM accounts;
      CALL get_fee(fee);
      DO 'BEGIN END';
      GET DIAGNOSTICS selected_count = ROW_COUNT;
      RETURN selected_count;
    END $$"""


def reproduce(is_control):
    return check_cases(SETUP, [[(f"SELECT count_rows({1 if is_control else 3})", ["1"]),
                                ("SELECT sum(balance) FROM accounts", ["1" if is_control else "3"])],
                               [] if is_control else [("SELECT count_before_call()", ["3"])]])


support.run_reproduction(reproduce)
