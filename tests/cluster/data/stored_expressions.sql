-- One expression in each line, for test_backup_round_trip.py. $name is a column of its INPUTS.
-- A section names the clauses that accept its expressions.
-- "normalized" marks one whose printed text is bound as an equivalent expression with another text.
[immutable]
$n
NULL::int
NULL IS NULL
num_nulls(NULL, $n, 'a')
-2147483648 + $n
- $n - -1 -- normalized
2147483648 + 9223372036854775808 + 1e3 + 1.50 + .5 + 1e-3
1::smallint + $small
'NaN'::numeric
'-Infinity'::float8
'-0'::float8
0.1::real + $ratio
1.005::numeric(5, 2)
'1.5'::numeric(5, 2)
1234::numeric(3, -2)
$amount::int::numeric / 7
$n::boolean AND true OR NOT false
E'it''s \\ a\n"é" $$ -- /*' || $label
''::text
'abcdef'::varchar(3) || $label::varchar(2) || $label::char(9)
'ab '::bpchar
$code = 'ab' AND $code::text = $short
'a'::"char"
'a b'::name
42::oid
'\x00ff'::bytea || $bytes
'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid
date '0044-03-15 BC' + $n
'infinity'::timestamp
time(1) '10:00:00.26'
timestamptz '2026-03-01 10:00+05:30'
$moment::timestamp(0)
interval '-1 year 2 days -3.5 s'
interval '1' year + interval '1:30' minute to second + interval '1.26' second(1)
$duration::interval day to hour
'{"b": 1,  "a": "it''s"}'::json
'{"a": [1.50, null]}'::jsonb || $document
'{"a,b", NULL, "\\", "NULL"}'::text[]
'[0:1]={1,2}'::int[]
'{abc}'::varchar(2)[]
'1 2'::int2vector
'10:20:14'::pg_snapshot
'7'::xid8
'integer'::regtype::oid
text($n) || int4($amount)::text
float8($n) / 2
@ $n + ~ $n + (+ $n) + ($n # 1) + ($n & 2) + ($n | 8) + ($n << 2) + ($n >> 1)
$n - (2 - 1) * 3 % 2 / 1 ^ 2
$n OPERATOR(pg_catalog.+) 1
pg_catalog.abs($n)
$n <> 1 AND $n != 2 AND ($n < 9) = ($n >= 2)
$flag IS TRUE AND $flag IS NOT FALSE AND $flag IS NOT UNKNOWN
($flag IS FALSE) ISNULL OR $n NOTNULL
$n IS DISTINCT FROM $amount AND $n IS NOT DISTINCT FROM 3
$n IS DISTINCT FROM NULL
($n, $label) < (3, 'z') AND ($n, $label) <> (1, 'a') AND ROW($n) = ROW(3)
($n, NULL) IS DISTINCT FROM (3, NULL) -- normalized
($n, NULL) IS NULL OR ROW() IS NOT NULL
ROW($n, NULL::int) IS DISTINCT FROM NULL
(($n, 1), 2) = ((3, 1), 2)
(ROW($n, $label)).f2
($n, $label) IN ((1, 'a'), (3, 'b'))
($n, 1) BETWEEN (1, 1) AND (3, 2)
NULLIF(($n, 1), (3, 1)) IS NULL
CASE ($n, 1) WHEN (3, 1) THEN 1 END
$n IN (1, 2.5, NULL) OR $n NOT IN (4) OR $short IN ('a', 'b') OR $code NOT IN ('ab', 'c')
($numbers || 1) IN ('{1}', $numbers)
($numbers || 1) NOT IN ('{1}', $numbers)
$n = ANY ($numbers) AND $n < ALL ('{8,9}')
$amount = ANY ($numbers)
$ratio = ANY (ARRAY[1, $n]) -- normalized
$label LIKE ANY (ARRAY['a%', 'b%']) OR $label NOT ILIKE ALL ('{x}') OR $label ~ ANY ('{a}')
$n BETWEEN 1 AND 5 AND $n NOT BETWEEN SYMMETRIC 9 AND 7
($n + 1 + 1 + 1 + 1) BETWEEN 1.5 AND 7
($n + 1 + 1 + 1 + 1) NOT BETWEEN 1 AND NULL
($n + 1 + 1 + 1 + 1) BETWEEN SYMMETRIC 9.5 AND $n
($n + 1 + 1 + 1 + 1) NOT BETWEEN SYMMETRIC 9 AND 1
($n + 1 + 1 + 1 + 1 > 0) BETWEEN ($n IS NULL) AND ($flag AND $flag)
($long_sum) BETWEEN 0 AND 9
($long_sum) NOT BETWEEN SYMMETRIC 9 AND 0
NULLIF($long_sum, 1)
CASE $long_sum WHEN 1 THEN 'a' WHEN 2.5 THEN 'b' ELSE 'c' END
ARRAY[$long_sum] IN ('{1}', '{2}')
NULLIF($n, 3)
NULLIF($n + 1, 2.5)
NULLIF($short || 'a', NULL)
NULLIF(NULLIF($n + 1, NULLIF($n + 2, 1)), 0)
CASE $n + 1 WHEN 4 THEN CASE $n * 2 WHEN NULLIF($n + 3, 0) THEN $n END END
CASE $short::varchar(2) WHEN $code THEN 1 WHEN 'a' THEN 2 END
CASE $n WHEN 3 THEN 'a' END
CASE WHEN $flag THEN 1 WHEN NULL THEN 2.5 END
COALESCE(NULL, $n, 1.5) + GREATEST($n, 2.5) + LEAST($n, NULL)
ARRAY[$n, NULL, 1.5]
ARRAY[]::text[]
ARRAY[$label, 'abcdef']::varchar(2)[]
$numbers::numeric(4, 1)[]
($numbers)[1] + (ARRAY[1, 2])[$amount]
($numbers)[:1] || ($numbers)[2:] || ($numbers)[1:2]
(($numbers)[2:3])[1]
$numbers @> '{1}' AND $numbers && ARRAY[2] AND $numbers <@ (0 || $numbers)
($document)['a'][0]
$document -> 'a' ->> 0 || ($document #>> '{a,0}')
$document ? 'a' AND $document ?| '{a}' AND $document - 'a' #- '{b}' <@ $document
$label LIKE 'a!%' ESCAPE '!' OR $label NOT LIKE 'b' OR $label ILIKE 'A%' OR $code LIKE 'ab'
$label SIMILAR TO 'a%' AND $label NOT SIMILAR TO 'b#%' ESCAPE '#' AND $label !~* 'z'
$label COLLATE "C" < 'b'
substring($label FROM 2 FOR 2) || substring($label FOR 1) || substring($label FROM 'b.')
overlay($label PLACING 'x' FROM 2 FOR 1) || position('b' IN $label)::text
trim(BOTH 'a' FROM $label) || trim(LEADING FROM $label) || trim(TRAILING 'c' FROM $label)
left($label, 1) || right($label, 1)
extract(epoch FROM $moment) + date_part('day', $day)
$moment AT TIME ZONE 'Asia/Tokyo' AT TIME ZONE 'UTC'
($moment, $moment) OVERLAPS ($moment, interval '1 day')
make_interval(days => $n, secs => 1.5)
[stable]
($day, $day + 2) OVERLAPS ($day + 1, interval '1 day')
$moment::timestamptz::date
$n || $label
concat($n, NULL, 'a', $flag) || format('%s %L', $day, NULL)
to_char($day, 'YYYY "it''s"')
jsonb_build_object('a', $n, 'b', NULL, 'c', ARRAY[$label], 'd', ROW(1, 'a'))
row_to_json(ROW($n, 'a', NULL))
ROW($n, 'a b', ROW())::text
ARRAY[ROW($n, 1)]::text
current_date < localtimestamp(2) + interval '2 days' AND localtime(0) IS NOT NULL
current_timestamp(3) > $moment
[session]
current_user || session_user || current_role || user || current_schema || current_catalog
pg_typeof($n)::text
'"odd ""name"'::regclass::text
'{"\"odd \"\"name\""}'::regclass[]::text
'"Odd Schema"'::regnamespace::text
'"Odd Role"'::regrole::text
'character varying[]'::regtype::text
current_setting('TimeZone')
'public'::regnamespace::oid IS NULL
