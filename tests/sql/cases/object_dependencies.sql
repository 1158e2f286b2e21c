-- What definitions, sequences and transactions take from each other.
CREATE SEQUENCE first_sequence;
CREATE SEQUENCE second_sequence;
SELECT nextval('first_sequence'), setval('first_sequence', 30), lastval();
SELECT setval('second_sequence', 60), lastval(), setval('first_sequence', 90, false), lastval();
DROP SEQUENCE first_sequence;
SELECT lastval();
CREATE TABLE receipts (id serial, size smallint);
INSERT INTO receipts (size) VALUES (70000);
INSERT INTO receipts VALUES (DEFAULT, 1), (DEFAULT, 1 / 0) RETURNING id + 1;
-- parameters: [70000]
INSERT INTO receipts (size) VALUES ($1::int);
INSERT INTO receipts (size) VALUES (2) RETURNING id;

CREATE TABLE cards (id int PRIMARY KEY, holder text, level int, code int);
INSERT INTO cards VALUES (1, 'a', 1, 1);
CREATE VIEW grouped_cards AS SELECT id, holder FROM cards GROUP BY id;
CREATE VIEW holders AS SELECT holder FROM grouped_cards;
CREATE VIEW card_counts AS SELECT id, count(*) FROM cards GROUP BY id;
ALTER TABLE cards DROP CONSTRAINT cards_pkey;
TABLE holders;
-- expect: 21000
WITH changed AS (UPDATE cards SET level = 2 RETURNING level) INSERT INTO cards VALUES (1) ON CONFLICT (id) DO UPDATE SET code = (TABLE changed);
UPDATE cards SET level = 2;
TABLE cards;
ALTER TABLE cards DROP CONSTRAINT cards_pkey CASCADE;
TABLE holders;
TABLE card_counts;

CREATE UNIQUE INDEX ON cards (code) WHERE level > 0 AND holder IN ('a', 'b');
-- let level: level > 3 ; level >= 1 ; level >= 0 ; 0 < level ; level = 2 ; level <> 0 ; level < 5 ; level IN (1, 2) ; (level = 4 OR level > 7)
-- let holder: holder = 'a' ; holder IN ('b', 'a') ; holder IN ('a', 'c') ; true
INSERT INTO cards VALUES (2, 'a', 9, 1) ON CONFLICT (code) WHERE ${level} AND ${holder} DO NOTHING;
INSERT INTO cards VALUES (3, 'a', 0, 1), (4, 'c', 2, 1), (5, 'b', -1, 1);
SELECT id FROM cards WHERE code = 1 AND ${level} AND ${holder};

-- let name: xmin ; ctid ; tableoid
ALTER TABLE cards ADD COLUMN ${name} int;
ALTER TABLE cards RENAME code TO ${name};

CREATE TABLE parcels (grams int, label text GENERATED ALWAYS AS (grams || ' g') STORED, sent timestamptz);
INSERT INTO parcels VALUES (250) RETURNING label;
CREATE INDEX ON parcels (('#' || grams));
CREATE INDEX ON parcels (('#' || sent));

CREATE TABLE categories (id int, parent_id int);
INSERT INTO categories VALUES (1, NULL), (2, 1);
ALTER TABLE categories ADD UNIQUE (id), ADD FOREIGN KEY (parent_id) REFERENCES categories (id);
INSERT INTO categories VALUES (3, 4);

SET enable_sort = off;
SHOW transaction_deferrable;
-- expect: 0A000
SET join_collapse_limit = 1;

BEGIN READ ONLY;
COMMIT AND CHAIN;
SELECT 1 / 0;
COMMIT AND CHAIN;
SHOW transaction_read_only;
ROLLBACK;
BEGIN READ ONLY;
SAVEPOINT before_error;
SELECT 1 / 0;
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
ROLLBACK;
BEGIN READ ONLY;
SELECT 1 / 0;
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
ROLLBACK;

DECLARE forward_cursor NO SCROLL CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 3);
DECLARE plain_cursor CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 3);
FETCH PRIOR FROM forward_cursor;
-- expect: 0A000
FETCH PRIOR FROM plain_cursor;

CREATE TABLE terms (id int, call interval minute to second, due interval day);
INSERT INTO terms VALUES (1, '1:02', '30') RETURNING *;
UPDATE terms SET due = '45' WHERE id = 1 RETURNING *;

CREATE TABLE ledgers (id int CONSTRAINT ledger_key PRIMARY KEY);
COMMENT ON CONSTRAINT ledger_key ON ledgers IS 'of the constraint';
COMMENT ON INDEX ledger_key IS 'of the index';
SELECT obj_description(oid, 'pg_constraint'), obj_description(conindid, 'pg_class') FROM pg_constraint WHERE conrelid = 'ledgers'::regclass;
SELECT description FROM pg_description JOIN pg_constraint ON objoid = pg_constraint.oid WHERE conrelid = 'ledgers'::regclass;

-- A view depends on the relation of a regclass literal.
CREATE SEQUENCE "Ticket's";
CREATE TABLE named_table (id serial);
CREATE INDEX named_index ON named_table (id);
CREATE VIEW next_ticket AS SELECT nextval('"Ticket''s"');
CREATE VIEW next_id AS SELECT nextval('NAMED_TABLE_id_seq'), 'named_index'::regclass, 'next_ticket' AS note;
CREATE OR REPLACE VIEW next_ticket AS SELECT nextval('"Ticket''s"'), 'next_ticket'::regclass;
DROP SEQUENCE "Ticket's";
DROP INDEX named_index;
DROP TABLE named_table;
ALTER SEQUENCE "Ticket's" RENAME TO renamed_tickets;
DROP SEQUENCE renamed_tickets;
DROP VIEW next_ticket;
DROP SEQUENCE renamed_tickets;
DROP TABLE named_table CASCADE;
TABLE next_id;

-- A whole-row reference depends on no column, unlike a name, a star and a field.
CREATE TABLE documented (id int PRIMARY KEY, a int, b int, c int, d int, e int);
INSERT INTO documented VALUES (1, 2, 3, 4, 5, 6);
CREATE VIEW documents AS SELECT to_jsonb(t), count(*) FROM documented t WHERE b > 0 GROUP BY id;
CREATE VIEW joined_documents AS SELECT t::text FROM documented t JOIN documented u USING (e);
ALTER TABLE documented DROP a;
ALTER TABLE documented DROP b;
ALTER TABLE documented DROP e;
ALTER TABLE documented ALTER c TYPE text;
SELECT * FROM documents, joined_documents;
CREATE VIEW document_fields AS SELECT (r).c FROM (SELECT t AS r FROM documented t) s;
ALTER TABLE documented DROP c;
DROP VIEW document_fields;
CREATE VIEW document_copies AS SELECT to_jsonb(s) FROM (SELECT * FROM documented) s;
ALTER TABLE documented DROP d;
