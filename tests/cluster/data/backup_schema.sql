-- One object or row for each thing that a backup must preserve.
CREATE ROLE readers;
CREATE ROLE "Finance Team" LOGIN PASSWORD 'finance' IN ROLE readers;
CREATE ROLE operator LOGIN SUPERUSER PASSWORD 'operator';
CREATE SCHEMA "odd ""schema" AUTHORIZATION "Finance Team";
COMMENT ON SCHEMA "odd ""schema" IS 'it''s a \ schema';
REVOKE USAGE ON SCHEMA public FROM PUBLIC;
GRANT USAGE, CREATE ON SCHEMA public TO readers;

CREATE SEQUENCE unused START 5;
CREATE SEQUENCE restarted;
ALTER SEQUENCE restarted RESTART 77;
CREATE SEQUENCE countdown AS smallint INCREMENT -3 MINVALUE -10 MAXVALUE 10 CYCLE;
SELECT nextval('countdown') FROM generate_series(1, 9);
CREATE SEQUENCE not_called;
SELECT setval('not_called', 40, false);
GRANT USAGE ON SEQUENCE countdown TO readers;

CREATE TABLE currencies (code char(3) PRIMARY KEY, digits smallint) DISTRIBUTE BY REPLICATION;
INSERT INTO currencies VALUES ('EUR', 2), ('JPY', 0);

CREATE TABLE customers (
    id bigint GENERATED ALWAYS AS IDENTITY (START 100 INCREMENT 10) PRIMARY KEY,
    dropped int,
    email varchar(80) NOT NULL UNIQUE CHECK (email LIKE '%@%' AND length(email) BETWEEN 3 AND 80),
    currency char(3) DEFAULT 'EUR' REFERENCES currencies ON UPDATE CASCADE ON DELETE SET NULL,
    parent bigint REFERENCES customers,
    status text DEFAULT 'new' CHECK (status IN ('new', 'it''s old')),
    created timestamptz DEFAULT now(),
    lower_email text GENERATED ALWAYS AS (lower(email)) STORED
);
INSERT INTO customers (email) SELECT 'User' || n || '@example.com' FROM generate_series(1, 300) n;
UPDATE customers SET parent = id + 10 WHERE id < 2000;
ALTER TABLE customers DROP COLUMN dropped;
ALTER TABLE customers ADD COLUMN score numeric(6, 2) DEFAULT -1.5;
ALTER TABLE customers ADD CONSTRAINT positive_score CHECK (score > 0) NOT VALID;
CREATE UNIQUE INDEX ON customers (upper(email));
CREATE INDEX recent ON customers (created DESC NULLS LAST, (id % 7)) INCLUDE (status)
    WHERE status <> 'new';
COMMENT ON TABLE customers IS 'table';
COMMENT ON COLUMN customers.email IS 'column';
COMMENT ON INDEX recent IS 'index';
COMMENT ON CONSTRAINT positive_score ON customers IS 'constraint';
GRANT SELECT, UPDATE ON customers TO readers;

CREATE TABLE "odd ""schema"."Order" (
    "select" serial, customer bigint, note text, amount numeric, ratio float8, day date,
    duration interval, token uuid DEFAULT gen_random_uuid(), document jsonb DEFAULT '{"a": [1]}',
    bytes bytea, tags text[] DEFAULT ARRAY['a'], is_open boolean,
    total numeric DEFAULT CASE WHEN 1 < 2 THEN coalesce(NULL, 2.50) END,
    PRIMARY KEY (customer, "select"), UNIQUE NULLS NOT DISTINCT (customer, note)
) DISTRIBUTE BY HASH ("select");
INSERT INTO "odd ""schema"."Order"
    (customer, note, amount, ratio, day, duration, bytes, tags, is_open)
VALUES (100, E'tab\tline\nreturn\rback\\slash é', 1.500, 0.1, '2026-02-28', '1 mon -2 days 3 s',
        '\x000aff', ARRAY['a,b', NULL, '"'], true),
       (110, '\.', 'NaN', '-Infinity', 'infinity', NULL, '', '{}', NULL),
       (120, '', 1e40, 5e-324, '0001-01-01 BC', NULL, NULL, NULL, false),
       (1, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
ALTER TABLE "odd ""schema"."Order" ADD FOREIGN KEY (customer) REFERENCES customers NOT VALID;
ALTER TABLE "odd ""schema"."Order" OWNER TO "Finance Team";

CREATE TABLE duplicates (value int, padding text);
INSERT INTO duplicates SELECT n % 2, repeat('x', 10000) FROM generate_series(1, 2000) n;
CREATE TABLE empty (value int);

CREATE TABLE casts (
    created timestamp DEFAULT current_date, amount numeric, code text,
    rounded numeric GENERATED ALWAYS AS (amount::int) STORED,
    number int GENERATED ALWAYS AS (code::int) STORED CHECK (number::boolean)
);
CREATE UNIQUE INDEX ON casts ((created::date));
INSERT INTO casts VALUES ('2026-03-01 10:00', 2.5, '7');
CREATE TABLE special_syntax (
    author text DEFAULT current_user, day date CHECK (extract(year FROM day) > 2000),
    path text CHECK (position('/' IN path) > 0 AND (string_to_array(path, '/'))[1] <> ''),
    currency char(3) CHECK (currency = ANY ('{EUR,JPY}'))
);
INSERT INTO special_syntax VALUES (DEFAULT, '2026-03-01', 'a/b', 'EUR');

CREATE VIEW summary AS SELECT 1::bigint AS customer_count;
CREATE VIEW emails (address) AS SELECT email FROM customers WHERE score < 0;
CREATE OR REPLACE VIEW summary AS SELECT count(*) AS customer_count FROM emails;
ALTER TABLE customers RENAME COLUMN score TO rating;
GRANT SELECT ON summary TO PUBLIC;
