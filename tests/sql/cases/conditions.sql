-- let truths: true ; false ; NULL::bool
-- let connectives: AND ; OR ; = ; IS DISTINCT FROM
SELECT ${truths} ${connectives} ${truths};
-- let tests: IS TRUE ; IS NOT TRUE ; IS FALSE ; IS NOT FALSE ; IS UNKNOWN ; IS NOT NULL
SELECT ${truths} ${tests}, NOT true;
-- let values: 1 ; 5 ; NULL ; '2' ; 1.0
-- let lists: (1) ; (1, 2) ; (2, NULL) ; (1.5, 5) ; ('1', '2') ; (9, 8, 7, 6, 4, 3, 2, 1, 0) ; (9, 8, 7, 6, 4, 3, 2, 1, NULL) ; (true, false)
-- let memberships: IN ; NOT IN
SELECT ${values} ${memberships} ${lists};
SELECT ${values} BETWEEN 1 AND 2, 2 BETWEEN SYMMETRIC 3 AND 1;
SELECT CASE ${values} + 0 WHEN 1 THEN 'one' WHEN 2 THEN 'two' END;
SELECT CASE WHEN ${truths} THEN ${values} ELSE 0 END;
SELECT CASE n WHEN 0 THEN 0 ELSE 1 / n END, coalesce(n, 1 / n), n = 0 OR 1 / n = 1 FROM generate_series(0, 1) AS n;
SELECT CASE n + 1 WHEN CASE n * 2 WHEN 0 THEN 1 END THEN 'inner' WHEN 2 THEN 'outer' END, nullif(n + 1, 2) FROM generate_series(0, 2) AS n;
SELECT CASE WHEN 1 THEN 1 END;
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END;
SELECT coalesce(1, 'a');
SELECT least(1, 'a'::text);
SELECT coalesce(1.5::numeric(4, 1), 2::numeric(4, 1)), coalesce('a'::varchar, 'b'), coalesce(NULL, NULL), least('b', 'a', NULL), num_nulls(1, NULL), num_nonnulls(1, NULL);
-- let rows: (1, 2) ; (1, 3) ; (2, 1.5) ; (1, NULL) ; (NULL, 1) ; (1, 2, 3)
-- let comparisons: = ; <> ; < ; >= ; IS DISTINCT FROM
SELECT ${rows} ${comparisons} ${rows};
SELECT ${rows} IN ((1, 2), (2, 1)), ROW(1, 'a b', NULL, '', 'q"');
SELECT ${rows} IS NULL, ROW(NULL, NULL) IS NULL, ROW(1, NULL) IS NOT NULL;
SELECT pg_typeof(${values}), pg_typeof(ARRAY['a'::varchar(3)]), pg_typeof(now());
SELECT int4('5'), text(5), date('2024-01-02'), date(timestamp '2024-01-02 03:00'), float8(1);
SELECT no_such_function(1);
SELECT 1 + true;
SELECT true::date;
SELECT 1::no_such_type;
-- let unsupported: '1'::money ; '::1'::cidr ; to_tsvector('a') ; '01:00+00'::timetz
-- expect: 0A000
SELECT ${unsupported};

-- let inferred: $1 + 1 ; $1 + 1.5 ; $1 = 'a' ; $1::int8 ; $1::varchar(1) ; length($1) ; coalesce($1, 1) ; $1 IN (1, 2) ; 1 IN ($1, 2) ; $1 || 'a' ; ARRAY[$1, 1] ; round($1) ; nullif($1, 1) ; CASE WHEN true THEN $1 END ; $1 ; '[1]'::jsonb -> $1 ; interval '1 day' * $1 ; 1 BETWEEN $1 AND $1
-- parameters: [12]
SELECT ${inferred};
-- parameters: ["{1,2}"]
SELECT 2::int8 = ANY ($1);
-- parameters: ["2024-01-02 03:04:05+01", "x"]
SELECT $1 < now(), $2 LIKE 'x%';
-- expect: 54001
SELECT ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(1)))))))))));
-- expect: 54001
SELECT ((((((((((((((((((((((((((((((((((((((((((((((((true, 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2))), 1) IN ((true, 1), (false, 2)));

-- An item of IN that reads a column does not determine the type of the others.
-- let mixed_list: '0.1', wide ; 0.1, 0.2, wide ; 0.1, wide ; exact, 5, 6 ; exact, narrow + 1 ; 0.1, narrow + 1::real
SELECT narrow IN (${mixed_list}) FROM (VALUES (0.1::real, 7::float8, 0.1), (7, 7, 1)) v (narrow, wide, exact);
-- A chain of set operations converts from left to right.
-- let chain_operand: 0.1 ; '0.1' ; 16777217 ; NULL
SELECT 0.1::real UNION ALL SELECT ${chain_operand} UNION ALL SELECT 0.1::float8;
SELECT ${chain_operand} UNION SELECT 0.1::real UNION SELECT 0.1::float8 UNION SELECT 0.3;
SELECT 'a'::varchar(3) UNION ALL SELECT 'b'::varchar(3) UNION ALL SELECT 'c'::varchar(3);
