create domain amount as numeric(12, 2) not null default 0 constraint positive check (value >= 0) check (value < 1000);
create domain currency as char(3) check (value ~ '^[A-Z]{3}$');
create type kind as enum ('card', 'wire', 'cash');
create domain remote_kind as kind default 'card' check (value <> 'cash');
create domain tags as text[] check (cardinality(value) < 3);
create domain amount as int;
-- let definition: int default 'x' ; int check (other > 0) ; int check (value) ; int unique ; missing ; int null not null
create domain bad as ${definition};
-- expect: 0A000
create domain bad as amount;
-- expect: 0A000
create table bad (a amount[]);
create table invoices (id int primary key, total amount, tip amount default 1, c currency unique, k remote_kind, other remote_kind default null, t tags);
insert into invoices (id) values (1);
insert into invoices values (2, 10.555, default, 'EUR', 'wire', 'wire', '{a}');
-- let assignment: total = -1 ; total = null ; total = 1000 ; tip = total + 995 ; c = 'eur' ; c = 'EURO' ; k = 'cash' ; t = '{a,b,c}' ; tip = total + 1
update invoices set ${assignment} where id = 2;
-- input: 3,-1
copy invoices (id, total) from stdin csv;
insert into invoices (id) values (1) on conflict (id) do update set total = -1;
select * from invoices;
-- let cast: 1.005::amount ; (-1)::amount ; null::amount ; null::currency ; 'usd'::currency ; 'USDX'::currency ; 'cash'::remote_kind ; (total - 5)::amount ; (total + 5)::amount - 100 ; case when id < 0 then (-id)::amount end
select ${cast} from invoices;

alter table invoices add fee amount;
alter table invoices add bad amount default -1;
alter table invoices add note text default 'note';
alter table invoices alter note type currency using upper(left(note, 3));
create domain short as text check (length(value) < 3);
alter table invoices add label text default 'long';
alter table invoices alter label type short;
alter table invoices alter fee type numeric;
update invoices set fee = -1;
create table copied (like invoices);
insert into copied (id, total) values (1, -1);
insert into copied (id) values (1) returning *;

alter domain amount add constraint small check (value < 11);
alter domain amount add constraint small check (value < 20);
alter domain amount add constraint small check (value < 30);
alter domain amount drop constraint positive;
alter domain amount drop constraint positive;
alter domain amount drop constraint if exists positive;
alter domain amount set default -5;
alter domain amount drop not null;
alter domain currency set not null;
alter domain kind drop default;
alter type kind add value 'crypto';
alter type kind rename value 'card' to 'credit';
alter domain amount rename to money_amount;
insert into copied (id, tip, other) values (2, null, 'crypto') returning *;
insert into invoices (id, total) values (4, 25);
select * from copied;

select typname, typtype, typnotnull, pg_get_expr(typdefaultbin, 0), format_type(typbasetype, typtypmod) from pg_type
  where typnamespace = current_schema::regnamespace and typtype = 'd';
select conname, pg_get_constraintdef(oid) from pg_constraint where contypid = 'short'::regtype;
select attname, format_type(atttypid, atttypmod), atthasdef from pg_attribute where attrelid = 'invoices'::regclass and attnum > 0;
select column_name::text, data_type::text, domain_name::text, udt_name::text, numeric_scale::int, character_maximum_length::int
  from information_schema.columns where table_schema = current_schema and table_name = 'invoices';
create view totals as select id::money_amount from invoices;
drop domain money_amount;
drop domain money_amount cascade;
drop type kind cascade;
select * from invoices;
select * from totals;

-- A parameter gets the domain's type, so only a literal or a typed value is truncated.
create domain short_code as varchar(3);
-- parameters: ["abcde"]
select $1::text::short_code::text;
select 1 where 'abc' = 'abcde'::short_code;
prepare inferred_code as select $1::short_code::text;
execute inferred_code('abc');
create table forces_new_plans (id int primary key);
execute inferred_code('abc  ');
execute inferred_code('abcde');

-- A column of a view or of CREATE TABLE AS keeps its domain.
CREATE DOMAIN derived_amount AS int DEFAULT 7 CHECK (VALUE > 0);
CREATE DOMAIN derived_code AS varchar(3) NOT NULL;
CREATE TABLE derived_source (id int PRIMARY KEY, amount derived_amount, code derived_code);
INSERT INTO derived_source VALUES (1, 5, 'EUR');
CREATE VIEW derived_view AS WITH source AS (SELECT * FROM derived_source)
  SELECT amount::int AS plain, amount, amount + 0 AS total, id::derived_amount, code FROM source GROUP BY id, amount, code ORDER BY 4;
CREATE TABLE derived_copy AS SELECT * FROM derived_view;
CREATE TABLE derived_union AS SELECT amount, id FROM derived_view UNION SELECT amount, -id FROM derived_source;
SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class ON attrelid = pg_class.oid
  WHERE relname LIKE 'derived%' AND relkind <> 'i' AND attnum > 0 AND pg_table_is_visible(attrelid);
INSERT INTO derived_copy (amount, code) VALUES (-5, 'USD');
INSERT INTO derived_copy (plain, code) VALUES (-5, 'USD') RETURNING *;
CREATE TABLE padded_join AS SELECT n, code FROM generate_series(1, 2) n LEFT JOIN derived_source ON id = n;
CREATE TABLE padded_rollup AS SELECT code, count(*) FROM derived_source GROUP BY ROLLUP (code);
TABLE padded_join;

-- A stored cast follows the constraints and the name of its domain, and depends on it.
CREATE DOMAIN cast_fee AS int CONSTRAINT is_positive CHECK (VALUE > 0);
CREATE DOMAIN cast_total AS int CHECK ((VALUE - 1)::cast_fee < 100);
CREATE TABLE cast_fees (id int PRIMARY KEY CHECK (id::cast_fee < 1000), fee int DEFAULT 5::cast_fee, total cast_total,
  base int, doubled int GENERATED ALWAYS AS ((base * 2)::cast_fee) STORED);
ALTER DOMAIN cast_fee ADD CONSTRAINT is_large CHECK (VALUE >= 10);
-- let cast_row: 11, DEFAULT, 50, 50 ; 1, 0, 50, 50 ; 12, 0, 5, 50 ; 13, 0, 50, 2
INSERT INTO cast_fees VALUES (${cast_row});
ALTER DOMAIN cast_fee DROP CONSTRAINT is_large;
INSERT INTO cast_fees VALUES (${cast_row});
ALTER DOMAIN cast_fee RENAME TO cast_charge;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'cast_fees'::regclass;
-- expect: 0A000
ALTER DOMAIN cast_charge ADD CHECK (5::cast_total > 0);
ALTER DOMAIN cast_charge SET DEFAULT 20::cast_charge;
DROP DOMAIN cast_charge;
DROP DOMAIN cast_charge CASCADE;
INSERT INTO cast_fees (id, total) VALUES (-1, -1);
TABLE cast_fees;

CREATE DOMAIN required_count AS int NOT NULL;
CREATE TABLE required_counts (a required_count, b int);
SELECT column_name::text, is_nullable::text FROM information_schema.columns
  WHERE table_name = 'required_counts' AND table_schema = current_schema;

-- A cast in an index follows its domain.
CREATE DOMAIN indexed AS int CONSTRAINT small CHECK (VALUE < 100);
CREATE TABLE index_casts (id int, a int, b int);
CREATE UNIQUE INDEX ON index_casts ((b::indexed)) WHERE a > 0::indexed;
INSERT INTO index_casts VALUES (1, 1, 1), (2, 0, -1), (3, 1, -3);
ALTER DOMAIN indexed ADD CHECK (VALUE >= 0);
INSERT INTO index_casts VALUES (4, 1, -2);
INSERT INTO index_casts VALUES (5, 0, -2);
UPDATE index_casts SET a = 1 WHERE id = 2;
UPDATE index_casts SET b = -4 WHERE id = 1;
ALTER DOMAIN indexed DROP CONSTRAINT small;
INSERT INTO index_casts VALUES (6, 1, 200);
INSERT INTO index_casts VALUES (7, 2, 200) ON CONFLICT ((b::indexed)) WHERE a > 0::indexed DO UPDATE SET a = 3;
-- A stored row that violates the domain prevents a new index, but neither a rewrite nor its deletion.
CREATE INDEX ON index_casts ((b::indexed + 1));
CREATE INDEX ON index_casts (a) WHERE b::indexed > 5;
ALTER TABLE index_casts ALTER b TYPE bigint USING b - 1;
ALTER TABLE index_casts ADD PRIMARY KEY (id);
DELETE FROM index_casts WHERE b < 0;
ALTER TABLE index_casts ALTER b TYPE bigint;
ALTER DOMAIN indexed RENAME TO renamed;
ALTER DOMAIN renamed SET NOT NULL;
INSERT INTO index_casts VALUES (8, 1, NULL);
CREATE TABLE copied_casts (other text, LIKE index_casts INCLUDING INDEXES);
INSERT INTO copied_casts VALUES ('x', 9, 1, -1);
INSERT INTO copied_casts VALUES ('x', -9, 1, 1);
CREATE UNIQUE INDEX ON copied_casts ((b + 5::renamed), ('6'::renamed * a));
INSERT INTO copied_casts VALUES ('x', 10, 1, 1) ON CONFLICT ((b + 5::renamed), ('6'::renamed * a)) DO NOTHING;
TABLE index_casts;
DROP DOMAIN renamed;
DROP DOMAIN renamed CASCADE;
INSERT INTO index_casts VALUES (11, 1, -2), (12, 1, -2);
-- The check of a domain need not be immutable, and can cast to another domain.
CREATE DOMAIN modern_time AS timestamptz;
CREATE DOMAIN past_time AS timestamptz CHECK (VALUE::modern_time <= now());
CREATE TABLE index_times (id int, instant timestamptz);
INSERT INTO index_times VALUES (1, '2020-01-01Z'), (2, '1900-01-01Z');
CREATE UNIQUE INDEX ON index_times ((instant::past_time));
ALTER DOMAIN modern_time ADD CHECK (VALUE > '2000-01-01Z');
INSERT INTO index_times VALUES (3, '2021-01-01Z'), (4, '2020-01-01Z') ON CONFLICT ((instant::past_time)) DO NOTHING;
INSERT INTO index_times VALUES (5, '2999-01-01Z');
INSERT INTO index_times VALUES (6, '1901-01-01Z');
DELETE FROM index_times;
