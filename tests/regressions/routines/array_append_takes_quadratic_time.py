"""A PL/pgSQL loop that appends 20,000 legs to an array, or 200,000 numbers, takes over 8 s, where PostgreSQL takes under 0.1 s.

Severity: promise
Trigger: plain use
Promise: F1; docs/functions.md supports arrays and assignment to an element, and its Speed and Limits sections name no such cost
Expected: time in proportion to the number of elements.
Got: time in proportion to its square, on the coordinator's event loop, with the transaction's locks held. The statement times out.
Cause: src/sql/routine/interpreter.cc:65 (ReplaceElement) and array_append copy the whole array for each element. For an array of a
  composite type, src/sql/routine/variables.cc:47 (ConvertValue) also converts every field of every element again at each assignment.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = "CREATE TYPE leg AS (account bigint, amount numeric); SET statement_timeout = '8s'"
BLOCKS = [
    ("DO $$ DECLARE legs leg[]; BEGIN FOR i IN 1..{} LOOP legs := legs || (i, 1)::leg; END LOOP; END $$", 20_000),
    ("DO $$ DECLARE ids bigint[]; BEGIN FOR i IN 1..{} LOOP ids := array_append(ids, i::bigint); END LOOP; END $$", 200_000),
    ("DO $$ DECLARE legs leg[]; BEGIN FOR i IN 1..{} LOOP legs := legs || ARRAY[(i, 1)::leg]; END LOOP; END $$", 20_000),
    ("DO $$ DECLARE ids bigint[]; BEGIN FOR i IN 1..{} LOOP ids[i] := i; END LOOP; END $$", 200_000),
]
# An assignment changes no other value that shares the array, and a failed one changes nothing.
SHARING_CASE = [
    ("""CREATE FUNCTION change_arrays(amounts numeric[]) RETURNS text LANGUAGE plpgsql AS $$
    DECLARE rounded numeric(3, 1)[] := '{1}'; copied numeric[]; amount numeric;
    BEGIN
        amounts[1] := amounts[1] + 1;
        rounded := rounded || 2.26;
        copied := rounded;
        FOREACH amount IN ARRAY rounded LOOP rounded[2] := 0; rounded := rounded || amount; END LOOP;
        BEGIN rounded := rounded || 1000.0; EXCEPTION WHEN numeric_value_out_of_range THEN rounded[-1] := 7; END;
        RETURN concat(amounts, rounded, copied);
    END $$""", "CREATE FUNCTION"),
    ("SELECT change_arrays(amounts), amounts FROM (VALUES ('{5}'::numeric[])) AS input (amounts), generate_series(1, 2)",
     ["{6}[-1:4]={7.0,NULL,1.0,0.0,1.0,2.3}{1.0,2.3}|{5}"] * 2),
]

support.run_reproduction(lambda is_control: sql_support.check_cases(
    SCHEMA, [[(block.format(100 if is_control else element_count), "DO")] for block, element_count in BLOCKS] + [SHARING_CASE]))
