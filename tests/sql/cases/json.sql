-- let types: json ; jsonb
-- let inputs: '' ; ' null ' ; 'nul' ; 'truex' ; '01' ; '-' ; '1.' ; '1.50e2' ; '-0.0' ; '1E-3' ; '"a\u00e9\n\/\ud834\udd1e"' ; '"\u0000"' ; '"\ud834"' ; '"\x"' ; E'"a\tb"' ; '[1,]' ; '[1 2]' ; '{"a"}' ; '{a:1}' ; '{"b":1, "aa":2, "a":[ ], "b":{}}' ; '[] []' ; '[[['
SELECT ${inputs}::${types};
-- let documents: '{"a": {"b": [10, "x", null]}, "c": null, "n": 1.0, "c": "z\""}' ; '[1, "a", [2, {"k": true}], null]' ; '"a"' ; '5' ; 'null' ; '{}' ; '[]'
-- let accessors: -> 'a' ; ->> 'c' ; -> 'missing' ; -> 0 ; ->> 1 ; -> -2 ; ->> 9 ; #> '{a,b}' ; #>> '{a,b,1}' ; #>> '{2,-1,k}' ; #> '{}' ; #>> '{}' ; #> '{a,NULL}'
SELECT ${documents}::${types} ${accessors};
-- let functions: typeof ; array_length ; object_keys ; array_elements ; array_elements_text ; each ; each_text
SELECT * FROM json_${functions}(${documents});
SELECT * FROM jsonb_${functions}(${documents});
SELECT json_extract_path('{"a": [1]}', 'a', '0'), jsonb_extract_path_text('{"a": ["x"]}', 'a', '0'), ('{"a": [1]}'::jsonb)['a'][0];
-- let operands: '{"a": {"b": ["x"]}}' ; '{"n": 1}' ; '[[{"k": true}], 1]' ; '[2]' ; '"a"' ; '5.0' ; 'true' ; '{}' ; '[]'
-- let operators: @> ; <@ ; || ; = ; <
SELECT ${documents}::jsonb ${operators} ${operands}::jsonb;
-- let edits: ? 'a' ; ?| ARRAY['q', 'c'] ; ?& ARRAY['a', 'c'] ; - 'a' ; - ARRAY['a', 'n'] ; - 1 ; - -1 ; - 9 ; #- '{a,b,0}' ; #- '{2,1,k}'
SELECT ${documents}::jsonb ${edits};
-- let paths: '{a}' ; '{new}' ; '{a,b,1}' ; '{a,b,99}' ; '{a,b,-99}' ; '{x,y}' ; '{0}' ; '{}' ; '{NULL}'
-- let modifiers: jsonb_set ; jsonb_insert
-- let flags: true ; false
SELECT ${modifiers}(${documents}, ${paths}, '[0]', ${flags});
SELECT jsonb_strip_nulls(${documents});
SELECT jsonb_pretty(${documents});
-- let casts: int4 ; numeric ; float8 ; bool ; text ; json
SELECT ${operands}::jsonb::${casts};
-- let values: 1 ; 1.50 ; 'NaN'::float8 ; 1e20::float8 ; true ; 'a"b'::text ; NULL::int ; date '2024-01-02' ; timestamp '2024-01-02 03:04:05.5' ; timestamptz '2024-01-02 03:04:05' ; interval '1 day' ; ARRAY[1, NULL] ; ROW(1, 'a') ; '{"b": 1,"a":2}'::json ; '{"b": 1,"a":2}'::jsonb ; '\x01'::bytea
SELECT to_${types}(${values});
SELECT ${types}_build_array(${values}, 'x');
SELECT ${types}_build_object('k', ${values}, 2, NULL);
SELECT ${types}_build_object(${values}, 1);
SELECT ${types}_agg(${values}) FROM generate_series(1, 2);
SELECT ${types}_object_agg(n, ${values}) FROM generate_series(1, 2) AS n;
SELECT json_build_object(), jsonb_build_array(), array_to_json(ARRAY['a']);
SELECT json_build_object('a');
SELECT row_to_json(t), to_jsonb(t) FROM (SELECT 1 AS id, 'x' AS name) AS t;
SELECT '1'::json = '1'::json;
-- binary
SELECT '{"a": 1}'::json, '{"a":1}'::jsonb;
-- expect: 54001
SELECT (repeat('[', 201) || repeat(']', 201))::${types};
-- expect: 0A000
SELECT jsonb_path_query('{}', '$');

-- The fields of an interval column give a bare number its unit.
-- let interval_column: interval ; interval day ; interval year ; interval hour to minute ; interval minute to second(1) ; interval(0)
SELECT * FROM jsonb_to_recordset('[{"t": "30"}, {"t": 1.55}, {"t": "1:30"}, {"t": "2 days 03:04:05.67"}, {}]') AS r (t ${interval_column});
SELECT * FROM json_to_record('{"t": "30"}') AS r (t ${interval_column});
