CREATE TABLE payments (id int PRIMARY KEY, reference text, amount numeric(10, 2), items jsonb);

-- A batch as one JSON parameter.
-- let json: json ; jsonb
-- let rows: '[{"id": 1, "amount": 1.005, "code": "EUR", "at": "2024-01-01T10:00:00+02", "extra": {"a":  [1]}}, {}]'
-- let rows: '[{"id": "2", "amount": null, "code": 12, "extra": null}, {"extra": "a\"b", "id": 1, "id": 3}]'
-- let rows: '[]' ; NULL ; '{"id": 1}' ; '[1]' ; '[null]' ; '[{"id": 1.5}]' ; '[{"code": "EURO"}]' ; '[{"amount": 1e9}]'
-- let row: '{"id": 1, "is_sent": true, "Note": {"a": 1}}' ; '{}' ; NULL ; '[]' ; '1'
SELECT * FROM ${json}_to_recordset(${rows}) AS r(id int, amount numeric(10, 2), code varchar(3), at timestamptz, extra ${json});
SELECT * FROM ${json}_to_record(${row}) AS (id int, is_sent boolean, "Note" text, note char(2));
SELECT r, to_jsonb(r) FROM jsonb_to_record('{"id": 1}') AS r(id int);
-- parameters: ["[{\"id\": 1, \"reference\": \"a\", \"items\": [{\"n\": 1}, {\"n\": 2}]}, {\"id\": 2, \"amount\": 3}]"]
INSERT INTO payments SELECT * FROM jsonb_to_recordset($1) AS r(id int, reference text, amount numeric, items jsonb) RETURNING *;
SELECT id, n FROM payments LEFT JOIN jsonb_to_recordset(items) AS item(n int) ON true ORDER BY 1, 2;
SELECT id, (SELECT sum(n) FROM jsonb_to_recordset(items) AS item(n int)) FROM payments ORDER BY 1;
SELECT * FROM jsonb_to_record('{}') AS r(id int, id int);
SELECT * FROM jsonb_to_record('{}') WITH ORDINALITY AS r(id int);
SELECT * FROM jsonb_to_record(1) AS r(id int);
-- expect: 0A000
SELECT * FROM jsonb_to_record('{}') AS r(ids int[]);
SELECT jsonb_contains('{"a": 1}', '{}'), jsonb_exists_any('{"a": 1}', '{a,b}'), jsonb_exists_all('{"a": 1}', '{a,b}');

-- A unique constraint without downtime.
CREATE INDEX plain ON payments (amount);
CREATE UNIQUE INDEX descending ON payments (amount DESC);
CREATE UNIQUE INDEX expression ON payments (lower(reference));
CREATE UNIQUE INDEX partial ON payments (amount) WHERE id > 0;
CREATE TABLE refunds (id int PRIMARY KEY);
-- let index: plain ; descending ; expression ; partial ; payments_pkey ; refunds_pkey ; absent
ALTER TABLE payments ADD UNIQUE USING INDEX ${index};
DROP INDEX plain, descending, expression, partial;
CREATE UNIQUE INDEX CONCURRENTLY built ON payments (reference);
ALTER TABLE payments ADD CONSTRAINT refunds UNIQUE USING INDEX built;
ALTER TABLE payments ADD CONSTRAINT one_reference UNIQUE USING INDEX built;
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'payments'::regclass;
INSERT INTO payments VALUES (3, 'a');
INSERT INTO payments VALUES (3, 'a') ON CONFLICT ON CONSTRAINT one_reference DO NOTHING;
DROP INDEX one_reference;
ALTER TABLE payments DROP CONSTRAINT one_reference;
INSERT INTO payments VALUES (3, 'a');
CREATE TABLE other (a int, UNIQUE USING INDEX built);

ALTER TABLE payments SET (fillfactor = 80, autovacuum_vacuum_scale_factor = 0.01), ADD note text;
ALTER TABLE payments RESET (fillfactor);
ALTER TABLE absent SET (fillfactor = 80);
SELECT * FROM payments ORDER BY id;

-- A date in a column of intervals.
-- let date: '2024-01-31' ; '2024-01-01 03:00' ; '1-2-3' ; '1-2 -3' ; '2024-12-01' ; '01/02/2024'
SELECT ${date}::interval;

-- A missing feature is told from a misspelled name.
-- expect: 0A000
INSERT INTO refunds VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1 RETURNING xmax = 0;
-- expect: 0A000
SELECT payments.ctid FROM payments;
-- expect: 0A000
SELECT pg_column_size(1);
-- expect: 0A000
SELECT row_to_json(payments, true) FROM payments;
SELECT xmin FROM (SELECT 1 AS xmin) t;
SELECT xmid FROM payments;
SELECT btrim(1, 2);
SELECT uuid_generate_v4();
SELECT * FROM pg_absent;

CREATE TABLE reloaded_rates (currency text, rate numeric);
COPY reloaded_rates FROM STDIN (FORMAT csv, HEADER match);
COPY reloaded_rates FROM STDIN (FORMAT csv, HEADER);
-- input: \.
COPY reloaded_rates FROM STDIN (HEADER match);

-- Functions of the system catalog, applied to the columns of a table.
CREATE TABLE documents (id int PRIMARY KEY, byte_count bigint, options text[], size_text text GENERATED ALWAYS AS (pg_size_pretty(byte_count)) STORED);
INSERT INTO documents VALUES (6, 100000, '{a=1}');
UPDATE documents SET byte_count = byte_count * 1000;
SELECT pg_size_pretty(byte_count), size_text, pg_encoding_to_char(id), (id - 6)::oid::regproc, pg_get_ruledef(id) FROM documents;
SELECT option_name FROM documents, pg_options_to_table(options) WHERE pg_encoding_to_char(id) = 'UTF8';

BEGIN;
DECLARE listed CURSOR FOR SELECT 1;
DECLARE held CURSOR WITH HOLD FOR SELECT 1;
SELECT name, is_holdable FROM pg_cursors WHERE name <> '';
COMMIT;
SELECT name FROM pg_catalog.pg_cursors WHERE name <> '';
CLOSE held;
SELECT word, catcode FROM pg_get_keywords();
SELECT pg_size_pretty(n) FROM unnest(ARRAY[10.5, -10239.9, 10240.5, 123456789012.7]) n;
