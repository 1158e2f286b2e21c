-- Unusual input forms, and values at the limits of their types.
-- let fields: MINUTE TO SECOND ; MINUTE TO SECOND(1) ; HOUR TO MINUTE ; HOUR TO SECOND ; DAY TO SECOND ; DAY TO HOUR ; MINUTE ; SECOND
-- let clock: '7:08' ; '3 7:08' ; '-7:08' ; '7:08.0' ; '7:08.25' ; '1:07:08' ; '61:08'
SELECT interval ${clock} ${fields};
SELECT '{7:08}'::interval ${fields}[];
-- let mixed: '1 day ago 2 hours' ; '1.5 s 3 ms' ; '1 s 3 ms' ; '1:02:03 3 us'
SELECT interval ${mixed};

-- let zone: MSK ; SGT ; MET ; VET ; NOVT ; WEST ; Europe/Paris ; Etc/GMT+3
-- let moment: 1900-01-01 12:00 ; 1991-07-01 12:00 ; 2010-07-01 12:00 ; 2011-03-27 02:30 ; 2013-01-01 12:00 ; 2014-10-26 01:30 ; 2090-01-01 12:00
SELECT timestamptz '${moment} ${zone}';
SELECT timestamptz '${moment} UTC' AT TIME ZONE '${zone}';
SELECT time '09:30 ${zone}';
SELECT time '2020-02-02 09:30 ${zone}';
-- let offset: 4 ; 04:30 ; +4 ; -04:30 ; UTC+4 ; MSK
SELECT make_timestamptz(2013, 2, 3, 4, 5, 6, '${offset}');
-- let stride: 200000000 days ; 100000000 days ; 1 day
SELECT date_bin('${stride}', timestamp '2022-03-01', timestamp '2022-01-01');
SELECT date_bin('1 day', timestamp '294000-01-01', timestamp '4000-01-01 BC');
-- let instant: timestamp '2024-01-01' ; timestamptz '2024-01-01' ; timestamp 'infinity' ; timestamptz '-infinity'
SELECT d < t, t >= d, d = t, d IS DISTINCT FROM t, d > ANY (ARRAY[t]) FROM unnest('{2024-01-01,400000-01-01,infinity}'::date[]) d, (VALUES (${instant})) v(t);

-- let scan: '2022-08-09 at 10:11', 'YYYY-MM-DD "at" HH24:MI' ; '2022-08-09T10:11', 'YYYY-MM-DD"T"HH24:MI'
-- let scan: '2022 -04', 'YYYY TZH' ; '2022 -04', 'YYYY  TZH' ; '2022  -04', 'YYYY TZH' ; '2022 +0430', 'YYYY TZHTZM'
-- let scan: '2022 1.2345', 'YYYY SS.FF2' ; '2022 1.2355', 'YYYY SS.FF3' ; '2022 1.5.000007', 'YYYY SS.MS.US'
-- let scan: '2022 31 3', 'YYYY IW ID' ; '2022 31 7', 'IYYY IW ID' ; '2022 31 Fri', 'IYYY IW Dy' ; '2022 03', 'IYYY MM'
-- let scan: '2022   JUN', 'FXYYYY MON' ; '2022/JUN', 'FXYYYY MON' ; '100', 'DDD' ; '2022 366', 'YYYY DDD'
SELECT to_timestamp(${scan});
SELECT to_date(${scan});

-- let number: 37 ; -37.0 ; 0.5 ; 'NaN'::numeric ; '-Infinity'::numeric ; 'Infinity'::float8 ; 4000000::real ; 1e17::float8 ; -0.001::float8
-- let format: FM99. ; 99. ; 99999.99 ; 9999999999.99 ; 999999999999999999.9 ; MI9999999999.99 ; y\"99 ; "c\d"99 ; \99 ; FM990.099S ; 99PR9
SELECT to_char(${number}, '${format}');
-- let digits: '12-34', '99-99' ; '12.5-', '99.9S' ; '<12>', '99PR' ; '1,234.567', '9G999D99' ; '123', '99.9'
SELECT to_number(${digits});

-- let byte: '\103' ; '\000' ; '\351' ; 'é' ; '\10' ; '\108' ; ''
SELECT ${byte}::"char", ${byte}::text::"char"::text;
-- binary
SELECT ${byte}::"char";
SELECT c, c < 'z', c::varchar, c::name, ARRAY[c], to_json(c), concat(c)
FROM unnest(ARRAY['a', '\351', '~', '\200', '', '\']::"char"[]) c ORDER BY 1;
-- let searched: ARRAY[1, 2] ; ARRAY[1, NULL] ; '{}'::int[] ; NULL::int[]
-- let search: 1, NULL ; 3, NULL ; NULL, NULL ; NULL, 1 ; 1, 2
SELECT array_position(${searched}, ${search});

-- let sample: (0), (5e-500), (-5e-500), (1e-500 - 1e-16383), (-1e-500 + 1e-16383) ; (0), (1e-500), (-1e-500), (2e-500 - 1e-16383), (-2e-500 + 1e-16383)
-- let sample: (8e131071), (8e131071 + 3), (8e131071 + 7) ; (1.5), (2.25), (3) ; (1.0), ('Infinity') ; (2.0), (2.0)
SELECT variance(x), var_pop(x), stddev(x) FROM (VALUES ${sample}) v(x);
SELECT x / 1e131071 FROM generate_series(7e131071, 9e131071, 1e131071) x;
-- let power: 1 + 2e-1100, 3e1101 ; 1 - 2e-400, 3e402 ; 1.23456, 70000 ; 0.87654, -70000 ; 1.0000000005, 2147483647 ; 0.5, 1e400 ; 1.0, 1e2000
-- let power: 1 + 1e-30, 'Infinity' ; 1e-400, '-Infinity' ; '-Infinity', 1e30 + 1 ; 'Infinity', 1e-400 ; 10.0, -2147483648 ; 1.5, 2147483647
SELECT power(${power});

-- let thresholds: ARRAY[3, 5, 5, 8] ; ARRAY[4.5] ; '{}'::int[] ; ARRAY[1, NULL]
SELECT width_bucket(x, ${thresholds}) FROM generate_series(2, 9) x;
-- let operator: ~<~ ; ~<=~ ; ~>~ ; ~>=~
SELECT x ${operator} 'b' FROM unnest('{a,b,é,B}'::text[]) x;
-- let subscript: 1 ; 1::smallint ; 1::bigint ; 1.0 ; '1' ; '1'::varchar ; true ; NULL
SELECT ('[7, 8]'::jsonb)[${subscript}];

-- let class: alnum ; alpha ; ascii ; blank ; cntrl ; digit ; graph ; lower ; print ; punct ; space ; upper ; word ; xdigit ; other
-- let text: E'Añ_7 Ж\t«€»\u2003\u00a0٣\u0085\013中ǅf.'
SELECT regexp_replace(${text}, '[[:${class}:]]', '', 'g');
SELECT regexp_replace(${text}, '[^.[:${class}:]]', '', 'g');
-- let escape: \s ; \S ; \w ; \W ; [\W7] ; [^\s] ; \d
SELECT regexp_replace(${text}, '${escape}', '', 'g');
SELECT '中' ~* '[[:upper:]]', '-' ~ '[\w-]';
SELECT '-' ~ '[\w-.]';
SELECT '5 € net' ~ '\ynet\y';
-- let words: 'caféine é_a «Zoë»' ; E'é\n中 a.\n' ; '€'
-- let boundary: \yine ; \y ; \Y ; \y\w+\y ; (.)\y(x)?(.) ; é\Y.{1,2} ; ^\y.|[^a]\y$ ; \yZOË\y ; \A\Y|\Y\Z ; \y\x61\. ; _?\y ?
-- let flags: g ; gni
SELECT ${words} ~ '${boundary}', regexp_replace(${words}, '${boundary}', '<\&>', '${flags}'),
  regexp_match(${words}, '${boundary}');
