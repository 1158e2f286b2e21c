"""A PL/pgSQL loop that appends 20,000 legs to an array, or 200,000 numbers, takes over 8 s, where PostgreSQL takes under 0.1 s.

Open: see the known issues in README.md.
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
    ("DO $$ DECLARE ids bigint[]; BEGIN FOR i IN 1..{} LOOP ids[i] := i; END LOOP; END $$", 200_000),
]

support.run_reproduction(lambda is_control: sql_support.check_cases(
    SCHEMA, [[(block.format(100 if is_control else element_count), "DO")] for block, element_count in BLOCKS]))
