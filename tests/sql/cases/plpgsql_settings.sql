-- PostgreSQL defines these parameters when it loads the language.
DO $$ BEGIN END $$;
CREATE TYPE pair AS (first int, second int);
-- let name: check_asserts ; extra_errors ; extra_warnings ; print_strict_params ; variable_conflict
SHOW plpgsql.${name};
-- let checked_name: check_asserts ; extra_errors ; extra_warnings ; print_strict_params
SET plpgsql.${checked_name} = 'other';
-- expect: 0A000
SET plpgsql.variable_conflict = use_column;
-- let checks: all ; none ; too_many_rows ; Strict_Multi_Assignment, shadowed_variables
-- let statement: SELECT g INTO a FROM generate_series(1, 2) g ; SELECT 1 INTO a WHERE false ; EXECUTE 'VALUES (1), (2)' INTO a ; SELECT 1, 2 INTO a ; SELECT 1 INTO a, b
-- let statement: SELECT 1, 2 INTO a, b ; SELECT 1, 2 INTO a WHERE false ; SELECT 1 INTO p ; SELECT 1, 2 INTO p ; SELECT 1, 2, 3 INTO r ; EXECUTE 'SELECT 1, 2' INTO a ; p := ROW(1, 2, 3)
-- let statement: FOR a IN SELECT 1, 2 LOOP END LOOP ; FOR p IN SELECT 1 LOOP END LOOP ; FOR a, b IN SELECT 1, 2 LOOP END LOOP
SET plpgsql.extra_errors = '${checks}'; DO $$ DECLARE a int; b int; p pair; r record; BEGIN ${statement}; END $$;
-- let body: DECLARE amount int; BEGIN END ; DECLARE fee int; BEGIN DECLARE fee int; BEGIN END; END ; DECLARE fee int; BEGIN FOR fee IN 1..2 LOOP END LOOP; END
SET plpgsql.extra_errors = '${checks}'; CREATE OR REPLACE FUNCTION charge(amount int) RETURNS void LANGUAGE plpgsql AS $$ ${body} $$;
RESET plpgsql.extra_errors;

SET plpgsql.check_asserts = off;
DO $$ BEGIN ASSERT 1 / 0 = 1; END $$;
CREATE FUNCTION check_total() RETURNS void LANGUAGE plpgsql SET plpgsql.check_asserts = on AS $$ BEGIN ASSERT false; END $$;
SELECT check_total();
RESET plpgsql.check_asserts;
DO $$ BEGIN ASSERT false; END $$;
