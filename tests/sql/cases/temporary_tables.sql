-- Temporary tables and sequences in one session.
create table accounts (id serial primary key, balance int not null default 0 check (balance >= 0));
insert into accounts (balance) values (10), (20), (30);
select pg_my_temp_schema();

-- A leading pg_temp is the current schema before it has an object. A later one is omitted.
begin;
select set_config('search_path', current_schema || ', pg_temp', true) is not null;
select current_schema like 'pg_temp_%', cardinality(current_schemas(false));
set local search_path = missing_schema, pg_temp, pg_catalog;
select current_schema like 'pg_temp_%', cardinality(current_schemas(false)), cardinality(current_schemas(true));
rollback;

-- A temporary table hides a permanent one, unless the search path lists pg_temp later.
create temp table accounts (like accounts including all);
insert into accounts (balance) values (1), (2) returning id;
table accounts order by id;
insert into accounts (balance) values (-1);
create temp table accounts (id int);
create temp table if not exists accounts (id int);
-- let definition: table pg_temp.unlogged_object (id int) ; table pg_temp.unlogged_object as select 1 as id ; sequence pg_temp.unlogged_object
create unlogged ${definition};
drop schema pg_temp cascade;
drop schema if exists pg_temp cascade;
create index if not exists accounts_pkey on accounts (balance);
create index concurrently accounts_balance on accounts (balance);
alter table accounts add unique (balance);
insert into accounts (balance) values (1);
select relname, relpersistence from pg_class where relnamespace = pg_my_temp_schema() order by 1;
select table_type from information_schema.tables where table_name = 'accounts' and table_schema in (current_schema, pg_my_temp_schema()::regnamespace::text) order by 1;
select 'accounts'::regclass = 'pg_temp.accounts'::regclass, pg_table_is_visible('accounts'::regclass), pg_is_other_temp_schema(pg_my_temp_schema()), (current_schemas(true))[1] like 'pg_temp_%';
begin;
select set_config('search_path', current_schema || ', pg_temp', true) is not null;
select sum(balance) from accounts;
select sum(balance) from pg_temp.accounts;
set local search_path = pg_temp;
create table by_path (id int);
select relpersistence from pg_class where oid = 'by_path'::regclass;
rollback;
drop table accounts;
select sum(balance) from accounts;

-- DDL is transactional.
create temporary table drafts (id serial primary key, account_id int, note text unique);
insert into drafts (account_id, note) select id, 'n' || id from accounts order by id;
-- let change: truncate drafts restart identity ; truncate accounts, drafts ; drop table drafts, accounts ; discard temp
-- let change: alter table drafts alter account_id type bigint ; alter table drafts drop constraint drafts_pkey ; reindex table drafts
-- let change: alter table drafts add n serial ; alter table drafts rename to other ; update drafts set id = id + 10
rollback; begin; savepoint first; ${change}; rollback to first; select count(*), sum(id) from drafts join accounts using (id);
rollback; begin; ${change}; select count(*) from drafts;
rollback;
select note, balance from drafts join accounts a on a.id = account_id order by 1;
update accounts set balance = balance + drafts.id from drafts where accounts.id = account_id;
insert into drafts (note) values ('n1') on conflict (note) do update set account_id = 9 returning id;
truncate drafts restart identity;
insert into drafts (note) values ('again') returning id;
-- input: 7,8,copied
copy drafts from stdin (format csv);
analyze drafts;
vacuum full drafts;
begin read only;
insert into drafts (note) values ('read only') returning id;
lock table drafts;
commit;
begin read only;
with d as (delete from drafts returning id) insert into accounts select id + 100 from d;
rollback;
table drafts order by id;

-- ON COMMIT.
create temp table emptied (id serial primary key, note text unique) on commit delete rows;
insert into emptied (note) values ('a');
table emptied;
begin;
insert into emptied (note) values ('a'), ('b');
create temp table dropped on commit drop as table emptied;
create temp table filled on commit delete rows as table emptied;
select * into temp preserved from dropped;
declare held cursor with hold for table dropped order by id;
commit;
fetch all held;
close held;
table emptied;
table filled;
table dropped;
table preserved order by id;
create temp table dropped (id int) on commit drop;
table dropped;
create table permanent (id int) on commit drop;
create temp table children (id int references emptied);
create temp table children (id int references emptied deferrable initially deferred) on commit delete rows;
insert into children values (1);
begin;
insert into children values (1);
insert into emptied values (1);
commit;
table children;

create function sum_balances() returns bigint language plpgsql as $$
declare total bigint; begin
  create temp table balances on commit drop as select balance from accounts;
  update balances set balance = 2 * balance;
  select sum(balance) into total from balances;
  return total; end $$;
select sum_balances();
select sum_balances();
begin isolation level read committed;
select sum_balances();
select sum_balances();
rollback;

create temp table events (day int, id serial, primary key (day, id)) partition by list (day);
create temp table events_1 partition of events for values in (1);
create temp table events_2 partition of events for values in (2) on commit delete rows;
insert into events values (1), (2);
table events;
create temp sequence numbers start 5;
select nextval('numbers'), nextval('numbers');
alter sequence numbers restart with 9;
select nextval('numbers'), currval('numbers');

-- Types, functions and triggers of permanent schemas.
create type kind as enum ('debit');
create domain amount as int check (value > 0);
create function double_amount() returns trigger language plpgsql as $$ begin new.amount = 2 * new.amount; return new; end $$;
create temp table typed (kind kind, amount amount);
create trigger double_amount before insert on typed for each row execute function double_amount();
insert into typed values ('debit', 1);
alter type kind add value 'credit';
alter type kind rename value 'debit' to 'charge';
alter domain amount add check (value < 10);
insert into typed values ('credit', 2);
insert into typed values ('credit', 5);
table typed order by 1;
drop type kind;
drop type kind cascade;
table typed order by 1;

-- Permanent and temporary objects do not mix.
create temp table public.misplaced (id int);
create temp table referencing (id int references accounts);
create table referencing (id int references drafts);
create table events_3 partition of events for values in (3);
alter table drafts set schema public;
alter table accounts set schema pg_temp;
create publication temporary_tables for table drafts;
create materialized view draft_notes as select note from drafts;
-- expect: 0A000
create view draft_notes as select note from drafts;
-- expect: 0A000
create temp view one as select 1;
-- expect: 0A000
create table numbered (id int default nextval('numbers'));
-- expect: 0A000
create type pg_temp.state as enum ();

create temp table pg_class (relname name);
select count(*) from pg_tables where tablename = 'drafts';
discard temp;
table drafts;
select nextval('numbers');
create temp table drafts (id int);
table drafts;
discard temporary;
