-- Every scalar type as the primary key and distribution column: storage, routing and key order.
CREATE TABLE by_int2 (k int2 PRIMARY KEY);
INSERT INTO by_int2 VALUES (-32768), (-257), (-256), (-1), (0), (255), (256), (32767);
CREATE TABLE by_int8 (k int8 PRIMARY KEY);
INSERT INTO by_int8 VALUES (-9223372036854775808), (-65537), (-1), (0), (256), (4294967296), (9223372036854775807);
CREATE TABLE by_numeric (k numeric PRIMARY KEY);
INSERT INTO by_numeric VALUES ('-Infinity'), (-100), (-1.50), (-0.001), (0.00), (0.5), (1.5), (256.000), (1e40), ('NaN');
CREATE TABLE by_float (k float8 PRIMARY KEY);
INSERT INTO by_float VALUES ('-Infinity'), (-1.5), ('-0'), (1e-300), (0.5), (256), ('NaN');
CREATE TABLE by_real (k float4 PRIMARY KEY);
INSERT INTO by_real VALUES (-1.5), (0), (0.1), (0.5), (256);
-- let number_tables: by_int2 ; by_int8 ; by_numeric ; by_float ; by_real
-- let numbers: 0 ; 256::int2 ; 256::int8 ; 256.0 ; 256::float4 ; -1.5 ; 0.1 ; 0.50::float8 ; 4294967296 ; '256' ; NULL
-- let comparisons: = ; < ; >=
SELECT k FROM ${number_tables} WHERE k ${comparisons} ${numbers} ORDER BY k;
SELECT k FROM ${number_tables} WHERE k IN (0, 256, 256.0, 70000) ORDER BY k DESC;
SELECT a.k, b.k FROM ${number_tables} a JOIN ${number_tables} b ON a.k = b.k ORDER BY 1;
INSERT INTO ${number_tables} VALUES (256.00);

CREATE TABLE by_text (k text PRIMARY KEY);
INSERT INTO by_text VALUES (''), (E'\x01'), ('a'), ('a '), (E'a\x01'), ('ab'), ('B'), ('ż'), (repeat('long', 20));
CREATE TABLE by_char (k char(3) PRIMARY KEY);
INSERT INTO by_char VALUES (''), ('a'), ('ab'), ('B'), ('ż');
CREATE TABLE by_varchar (k varchar(3) PRIMARY KEY);
INSERT INTO by_varchar VALUES (''), ('a'), ('a '), ('ab'), ('abc   ');
-- let text_tables: by_text ; by_char ; by_varchar
-- let texts: 'a' ; 'a ' ; 'a'::text ; 'a '::varchar ; 'a'::char(5) ; 'abcd' ; 'ab'::name
SELECT k FROM ${text_tables} WHERE k ${comparisons} ${texts} ORDER BY k;
SELECT a.k, b.k FROM ${text_tables} a JOIN ${text_tables} b ON a.k = b.k;
INSERT INTO ${text_tables} VALUES ('a  ');
INSERT INTO ${text_tables} VALUES ('abcd');

SET TIME ZONE 'America/New_York';
CREATE TABLE by_date (k date PRIMARY KEY);
CREATE TABLE by_timestamp (k timestamp PRIMARY KEY);
CREATE TABLE by_timestamptz (k timestamptz PRIMARY KEY);
-- let time_tables: by_date ; by_timestamp ; by_timestamptz
INSERT INTO ${time_tables} VALUES ('-infinity'), ('1999-12-31'), ('2024-01-02'), ('2024-07-01 10:00'), ('infinity');
-- let times: '2024-01-02' ; date '2024-01-02' ; timestamp '2024-01-02' ; timestamptz '2024-01-02 05:00+00' ; timestamp '2024-07-01 10:00'
SELECT k, k::text FROM ${time_tables} WHERE k ${comparisons} ${times} ORDER BY k;
SELECT a.k, b.k FROM ${time_tables} a JOIN ${time_tables} b ON a.k = b.k;

CREATE TABLE by_interval (k interval PRIMARY KEY);
INSERT INTO by_interval VALUES ('-1 year'), ('1 day'), ('1 mon'), ('25 hours');
SELECT k FROM by_interval WHERE k ${comparisons} '30 days' ORDER BY k;
INSERT INTO by_interval VALUES ('24 hours');
CREATE TABLE by_uuid (k uuid PRIMARY KEY);
INSERT INTO by_uuid SELECT md5(n::text)::uuid FROM generate_series(1, 8) AS n;
SELECT k FROM by_uuid WHERE k ${comparisons} 'C4CA4238A0B923820DCC509A6F75849B' ORDER BY k;
CREATE TABLE by_bytea (k bytea PRIMARY KEY);
INSERT INTO by_bytea VALUES (''), ('\x00'), ('\x0000'), ('\x0001'), ('\x01'), ('\xff');
SELECT k FROM by_bytea WHERE k ${comparisons} '\x0000' ORDER BY k;
CREATE TABLE by_jsonb (k jsonb PRIMARY KEY);
INSERT INTO by_jsonb VALUES ('[]'), ('null'), ('"a"'), ('1.0'), ('true'), ('[1]'), ('{"a": 1, "b": 2}');
SELECT k FROM by_jsonb WHERE k ${comparisons} '{"b": 2.0, "a": 1}' ORDER BY k;
INSERT INTO by_jsonb VALUES ('1');
CREATE TABLE by_others (b bool, t time, a int[], PRIMARY KEY (b, t, a));
INSERT INTO by_others VALUES (true, '01:00', '{1}'), (true, '01:00', '{1,NULL}'), (true, '01:00', '{}'), (false, '24:00', '{2}');
SELECT * FROM by_others WHERE b AND t = '01:00' AND a ${comparisons} '{1}' ORDER BY a;

CREATE TABLE measurements (id int PRIMARY KEY, bucket int, small int2, big int8, amount numeric(12, 2), ratio float8, label text, span interval, flag bool, day date);
INSERT INTO measurements SELECT n, n % 3, n * 7 % 11, n * 400000000000000000, nullif(n % 5, 0) * 10.37, n / 4.0, 'label ' || n % 4, n * interval '1 day 5 hours', n % 7 > 0, date '2024-01-01' + n FROM generate_series(1, 20) AS n;
-- let columns: id ; small ; big ; amount ; ratio ; label ; span ; flag ; day
-- let aggregates: count ; sum ; avg ; min ; max ; bool_and ; bool_or ; bit_or ; bit_xor
SELECT bucket, ${aggregates}(${columns}) FROM measurements GROUP BY bucket;
SELECT ${aggregates}(amount) FROM measurements WHERE id < 0;
-- let statistics: var_pop ; var_samp ; stddev_pop ; stddev
SELECT ${statistics}(amount), 1 FROM measurements GROUP BY bucket;
SELECT ${statistics}(big), 1 FROM measurements;
SELECT ${statistics}(id), 1 FROM measurements WHERE id = 1;
SELECT round(${statistics}(ratio)::numeric, 9) FROM measurements;
SELECT array_agg(amount ORDER BY id), string_agg(label, ', ' ORDER BY id DESC), jsonb_agg(day ORDER BY id), jsonb_object_agg(id, flag) FROM measurements GROUP BY bucket;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), percentile_disc(ARRAY[0, 0.9]) WITHIN GROUP (ORDER BY day DESC), percentile_cont(0.3) WITHIN GROUP (ORDER BY span), mode() WITHIN GROUP (ORDER BY label) FROM measurements;
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY id) FROM measurements;
SELECT sum(v), avg(v) FROM (VALUES (1.5), (9999999999999999999999999999999999999), (9999999999999999999999999999999999999), (0.001), (2)) AS t(v);
INSERT INTO measurements (id, amount) VALUES (21, 9999999999.995);
INSERT INTO measurements (id, small) VALUES (21, 40000);
INSERT INTO measurements (id, flag) VALUES (21, 1);
INSERT INTO measurements (id, amount, label, small, day) VALUES (21, 1.005, 5, 2.5, timestamp '2024-01-02 03:00') RETURNING *;
