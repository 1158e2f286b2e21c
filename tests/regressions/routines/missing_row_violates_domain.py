"""SELECT * INTO a %ROWTYPE variable fails with 23502 if it finds no row and a column's domain forbids NULL, so IF NOT FOUND is never reached.

Severity: promise
Trigger: plain use
Promise: F1; docs/functions.md lists %ROWTYPE, domains, INTO, FOR and FOUND as supported
Expected: as in PostgreSQL, the variable has NULL fields and FOUND is false. A FOR loop over no rows does nothing.
Got: 23502, "domain amount does not allow null values", or 23514 for a domain with CHECK (VALUE IS NOT NULL). So does the idempotent
  INSERT ... ON CONFLICT DO NOTHING RETURNING * INTO, and each FOR loop over an empty result.
Cause: src/sql/routine/interpreter.cc:50 (GetRow) makes a row of NULLs for the missing one, and ConvertRow() in src/sql/routine/variables.cc:11
  applies each field's domain to it.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE TABLE payments (id int PRIMARY KEY, amount amount);
INSERT INTO payments VALUES (1, 5);
CREATE FUNCTION has_payment(target int) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE payment payments%ROWTYPE;
BEGIN SELECT * INTO payment FROM payments WHERE id = target; RETURN FOUND; END $$;
CREATE FUNCTION add_payment(target int) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE payment payments%ROWTYPE;
BEGIN INSERT INTO payments VALUES (target, 5) ON CONFLICT DO NOTHING RETURNING * INTO payment; RETURN FOUND; END $$;
CREATE FUNCTION sum_payments(first_id int) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE payment payments%ROWTYPE; total numeric := 0;
BEGIN
    FOR payment IN SELECT * FROM payments WHERE id >= first_id LOOP total := total + payment.amount; END LOOP;
    RETURN total;
END $$;
CREATE FUNCTION get_amount(payment payments) RETURNS numeric LANGUAGE sql AS 'SELECT payment.amount';
CREATE FUNCTION copy_payment(query text) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE payment payments%ROWTYPE; copied payments%ROWTYPE;
BEGIN EXECUTE query INTO payment; copied := payment; RETURN get_amount(copied); END $$;
"""
CASES = [[("SELECT has_payment(2)", ["f"])], [("SELECT add_payment(1)", ["f"])], [("SELECT sum_payments(2)", ["0"])],
         [("SELECT copy_payment('SELECT 1, 2 WHERE false')", ["NULL"])],
         [("SELECT copy_payment('SELECT payments.* FROM (SELECT 2 AS id) ids LEFT JOIN payments USING (id)')", ["NULL"])]]
VIOLATIONS = [[(f"SELECT copy_payment('SELECT {fields}')", "ERROR 23502")] for fields in ["1 AS id, NULL::numeric AS amount", "NULL, NULL"]]

support.run_reproduction(lambda is_control: sql_support.check_cases(
    f"CREATE DOMAIN amount AS numeric {'' if is_control else 'NOT NULL'};" + SCHEMA, CASES if is_control else CASES + VIOLATIONS))
