-- let inputs: '{}' ; ' { 1 , 2 } ' ; '{1,NULL,"NULL",null}' ; '{"a b","","a\"b",c\,d, e f }' ; '[0:1]={1,2}' ; '[2]={1,2}' ; '[1:3]={1}' ; '{1,}' ; '{1' ; '1' ; '{1}x' ; '{"a"b}' ; '{1.5}'
-- let types: int[] ; text[] ; numeric(3,1)[] ; varchar(1)[]
SELECT ${inputs}::${types};
-- let arrays: ARRAY[3, 1, NULL, 3] ; '{}'::int[] ; '[0:1]={1,2}'::int[] ; NULL::int[] ; ARRAY[1]
-- let elements: 1 ; 3 ; NULL ; 2.5
-- let subscripts: [0] ; [1] ; [9] ; [NULL] ; [2:3] ; [:1] ; [2:] ; [3:2]
SELECT (${arrays})${subscripts};
SELECT (${arrays})::${types};
-- let operators: || ; = ; < ; @> ; <@ ; &&
SELECT ${arrays} ${operators} ${arrays};
SELECT ${arrays} || ${elements};
SELECT ${elements} || ${arrays};
-- let quantifiers: = ANY ; <> ALL ; < ANY ; >= ALL
SELECT ${elements} ${quantifiers} (${arrays});
-- let searches: array_append ; array_position ; array_positions ; array_remove
SELECT ${searches}(${arrays}, ${elements});
SELECT array_replace(${arrays}, ${elements}, 0);
SELECT cardinality(a), array_length(a, 1), array_length(a, 2), array_lower(a, 1), array_upper(a, 1), array_ndims(a), array_dims(a), array_to_string(a, ','), array_to_string(a, ',', '*') FROM (SELECT ${arrays}) AS t(a);
SELECT * FROM unnest(${arrays}) WITH ORDINALITY;
SELECT generate_subscripts(${arrays}, 1);
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']);
SELECT string_to_array('a,,b', ',', ''), string_to_array('żb', NULL), ARRAY['a'] || 'b'::text, ARRAY[1] || '{2}', 'ab' LIKE ANY (ARRAY['x%', 'a%']);
SELECT * FROM string_to_table('a b', ' ');
SELECT ARRAY[1, 2.5], ARRAY['a', NULL], ARRAY[]::text[], ARRAY[1, '2'], ARRAY['1', '2']::int[], ARRAY[ROW(1, 'a b')], ARRAY[timestamp '2024-01-02'];
SELECT ARRAY[];
SELECT ARRAY[1, 'a'::text];
SELECT 1 = ANY (1);
SELECT (1)[1];
-- binary
SELECT ${arrays}, ARRAY['a', NULL], ARRAY[1.5], ROW(1, 'a'::text, NULL::int);
-- let multidimensional: ARRAY[[1], [2]] ; '{{1}}'::int[] ; array_agg(ARRAY[1])
-- expect: 0A000
SELECT ${multidimensional};

-- let series: 1, 3 ; 3, 1 ; 5, 1, -2 ; 1, 2, 0 ; 1, NULL ; 9223372036854775806, 9223372036854775807 ; 0.5, 2 ; 1, 2, 0.25
SELECT * FROM generate_series(${series});

-- expect: 0A000
SELECT (ARRAY[1, 2, 3])[2:3][1];
SELECT ((ARRAY[1, 2, 3])[2:3])[1], ((ARRAY[1, 2, 3])[2:3])[1:1];
