create type state as enum ('pending', 'settled', 'failed', '', 'it''s');
create type "Other Type" as enum ('pending', 'x');
create type empty as enum ();
create type state as enum ('a');
create table state (id int);
create type long_label as enum ('0123456789012345678901234567890123456789012345678901234567890123');
create table payments (id int primary key, s state not null default 'pending', history state[], o "Other Type" unique,
  is_final boolean generated always as (s > 'pending') stored, check (s <> '' or id < 0));
create type payments as enum ('a');
create index by_state on payments (s desc) where s in ('pending', 'failed');
create index on payments ((s::text));
alter table payments add last_state state generated always as (enum_last(s)) stored;
create table fees (s state primary key, fee int);
create table uses (s state references fees on update cascade);
insert into fees select s, 1 from unnest(enum_range(null::state)) s;
insert into uses values ('failed'), (null);
insert into payments values (1, 'settled', '{pending,settled}', 'x'), (2, default, null, null), (3, 'failed', array['failed']::state[], 'pending');
-- input: 4,it's
copy payments (id, s) from stdin csv;
-- let value: 'missing' ; '' ; null ; 'pending'::text ; 1 ; 'pending'::"Other Type" ; 'settled'::text::state
insert into payments values (5, ${value});
select * from payments order by s, id;
-- binary
select s, o from payments;
copy payments to stdout;
-- let condition: s = 'failed' ; s < 'failed' ; s between 'settled' and 'failed' ; s in ('pending', 'failed') ; s = any (history) ; s is distinct from 'pending' ; s = 'missing' ; s = 'failed'::text ; s = o ; s like 'f%' ; s::text like 'f%' ; history @> '{settled}' ; s = 1 ; s + 1 = 2 ; s <> all ('{pending,settled}') ; s in (select s from uses)
select id from payments where ${condition};
-- let expression: s::varchar(3) ; s::int ; s::"Other Type" ; s || 'x' ; history || s ; history::text[] ; history::text[]::state[] ; history[1] ; to_json(s) ; to_jsonb(history) ; row(s, 1) ; coalesce(history[2], 'failed') ; coalesce(s, o) ; case s when 'pending' then s else 'failed' end ; nullif(s, 'failed') ; greatest(s, 'settled') ; pg_typeof(o) ; pg_typeof(history) ; enum_first(s) ; enum_last(o) ; enum_range(s, null) ; enum_range('settled', s) ; lag(s) over (order by s, id) ; format('%s %L', s, s) ; array_position(history, 'settled')
select id, ${expression} from payments;
select min(s), max(s), count(distinct s), array_agg(s order by s), json_object_agg(s, id order by id) from payments;
select s, count(*), sum(fee) from payments join fees using (s) group by s order by s desc;
select s from payments union select 'failed' except select s from uses;
select enum_range(null::empty);
select enum_first(null::empty);
select enum_first(1);
select 'pending'::state(1);
-- parameters: ["failed", "{pending}"]
select id from payments where s = $1 or history[1] = $1 or s = any ($2);
-- parameters: ["missing"]
update payments set s = $1;

create view open_payments as select id, s, 'settled'::state as goal from payments where s::text::state < state 'settled';
prepare set_state as update payments set s = $1 where id = 1 returning s;
execute set_state ('pending');
alter type state add value 'refunded';
alter type state add value 'draft' before 'pending';
alter type state add value 'held' after 'pending';
alter type state add value 'held';
alter type state add value if not exists 'held';
alter type state add value 'y' after 'missing';
alter type missing add value 'y';
execute set_state ('held');
insert into payments values (6, 'draft'), (7, 'refunded');
select * from open_payments order by s;
alter table uses add since state default 'pending';
alter type state rename value 'pending' to 'waiting';
alter type state rename value 'pending' to 'z';
alter type state rename value 'held' to 'draft';
alter type state rename to status;
insert into payments (id) values (8);
select * from payments order by s, id;
select * from uses natural join fees;
select id from payments where s in ('waiting', 'failed');
select *, pg_typeof(goal) from open_payments;

comment on type status is 'Of a payment';
select typname, typtype, typcategory, typlen, format_type(oid, null), pg_type_is_visible(oid), obj_description(oid, 'pg_type'), typelem::regtype
  from pg_type where oid in ('status'::regtype, 'status[]'::regtype, '"Other Type"'::regtype);
select enumlabel from pg_enum where enumtypid = 'status'::regtype order by enumsortorder;
select column_name::text, data_type::text, udt_name::text, column_default::text from information_schema.columns
  where table_schema = current_schema and table_name = 'payments';
select pg_get_constraintdef(oid) from pg_constraint where conrelid = 'payments'::regclass;
drop type status;
drop domain status;
drop type if exists missing, empty;
drop type missing;
alter table payments alter o type text;
drop type "Other Type";
drop type status cascade;
select * from payments;
select * from fees;
select * from open_payments;

-- The literals of a view keep their values when labels are renamed, also if two labels are swapped.
create type stage as enum ('new', 'paid', 'void');
create table orders (id int primary key, stage stage, note text);
insert into orders values (1, 'new', 'new'), (2, 'paid', 'new'), (3, 'void', 'paid');
create view new_orders as select id, stage from orders where stage = 'new' and note = 'new';
create view spellings as select stage'new' as typed, E'n\x65w'::stage as escaped, U&'n!0065w' uescape '!'::stage as unicode,
  stage = any('{new,void}') as in_array, stage in ($$paid$$ /* it's a comment */, 'new') as in_list,
  case stage when'new'then id end as matched from new_orders where stage <> 'paid';
alter table orders rename to renamed_orders;
alter type stage rename value 'new' to 'it''s a \ "long" label';
select * from spellings;
alter type stage rename value 'paid' to 'new';
alter type stage rename value 'it''s a \ "long" label' to 'paid';
alter table renamed_orders rename to orders;
alter view new_orders rename to first_orders;
select * from first_orders;
select * from spellings;
create view void_documents as select to_jsonb(orders) from orders where stage = 'void';
alter table orders add fee int default 3;
alter type stage rename value 'void' to 'canceled';
select * from void_documents;
