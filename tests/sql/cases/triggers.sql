-- Row, statement and constraint triggers.

create table accounts (id int primary key, removed int, balance int not null default 0, version int default 0, doubled int generated always as (balance * 2) stored, email text unique);
alter table accounts drop column removed;
create table entries (id int primary key, account int references accounts on delete cascade on update cascade, batch int, amount int);
create table log (id serial primary key, line text);

create function log_event() returns trigger language plpgsql as $$ begin insert into log (line) values (concat_ws(' ', tg_name, tg_when, tg_level, tg_op, tg_table_name, tg_nargs, tg_argv[0], old, new)); return coalesce(new, old); end $$;
create function count_version() returns trigger language plpgsql as $$ begin if new.balance = 13 then return null; end if; new.version := coalesce(old.version, 0) + 1; new.email := lower(new.email); new.balance := coalesce(new.balance, 1); return new; end $$;
create function keep_funded() returns trigger language plpgsql as $$ begin if old.balance > 100 then return null; end if; return old; end $$;
create function post_entry() returns trigger language plpgsql as $$ begin update accounts set balance = balance + new.amount where id = new.account; update entries set batch = 0 where id = new.id and batch is null; return null; end $$;
create function check_batch() returns trigger language plpgsql as $$ begin if (select sum(amount) from entries where batch = new.batch) <> 0 then raise check_violation; end if; return null; end $$;

create trigger count_version before insert or update on accounts for each row execute function count_version();
create trigger keep_funded before delete on accounts for each row execute function keep_funded();
create trigger log_before before insert or update or delete on accounts for each row execute function log_event('first', 2);
create trigger log_row after insert or update of balance or delete on accounts for each row execute function log_event();
create trigger log_growth after update on accounts for each row when (new.balance > old.balance) execute function log_event();
create trigger log_start before insert or update or delete on accounts execute function log_event();
create trigger log_end after insert or update or delete on accounts execute function log_event();
create trigger log_entry after update or delete on entries for each row execute function log_event();
create trigger post_entry after insert on entries for each row execute function post_entry();
create constraint trigger check_batch after insert on entries deferrable initially deferred for each row execute function check_batch();

insert into accounts (id, balance, email) values (1, 10, 'A') returning *;
update accounts set balance = 20 where id = 1 returning *;
select line from log order by id;
insert into accounts (id, balance) values (2, null), (3, 13), (4, 200), (5, 5) returning *;
insert into accounts (id, email) values (6, 'A') on conflict do nothing;
-- input: 7,70
-- input: 8,13
copy accounts (id, balance) from stdin (format csv);
update accounts set email = 'E' || id returning *;
update accounts set balance = balance + (select min(id) + 7 from accounts) returning *;
update accounts set balance = 0 where false;
update accounts a set balance = balance + 1 from generate_series(1, 3) where a.id = 2 returning a.*;
with moved as (update accounts set id = 17 where id = 7 returning *) select * from moved;
select line from log;
truncate log;

-- let level: repeatable read ; read committed
set default_transaction_isolation = '${level}'; commit; insert into entries values (1, 1, 1, 5);
insert into entries values (1, 1, 1, 5), (2, 2, 1, -5), (3, 2, null, 0);
reset default_transaction_isolation;
begin;
insert into entries values (4, 1, 2, 7);
savepoint unbalanced;
set constraints check_batch immediate;
rollback to unbalanced;
insert into entries values (5, 2, 2, -7);
set constraints all immediate;
rollback to unbalanced;
commit;
begin;
insert into entries values (4, 1, 2, 7);
insert into entries values (5, 2, 2, -7);
commit;
-- let pending: alter table entries add note text ; truncate entries ; drop table entries ; alter table entries disable trigger check_batch
insert into entries values (90, 1, 90, 1); ${pending};
insert into entries values (5, 2, 2, -7), (6, 1, 3, 0) on conflict (id) do update set amount = excluded.amount;
update accounts set id = 12 where id = 2;
delete from accounts where id <> 1 returning id;
select * from accounts;
select * from entries;
select line from log;

select tgname, tgtype, tgnargs, tgattr, tgargs, tgdeferrable, pg_get_triggerdef(oid) from pg_trigger where not tgisinternal and tgrelid in ('accounts'::regclass, 'entries'::regclass);
-- let invalid: select log_event() ; drop function log_event ; drop trigger missing on accounts ; drop trigger if exists missing on missing ; alter table accounts alter balance type int8
-- let invalid: create trigger log_end after insert on accounts execute function log_event() ; create trigger t after insert on accounts execute function missing()
-- let invalid: create trigger t after insert on accounts for each row when (old.id = 1) execute function log_event() ; create trigger t after update of missing on accounts execute function log_event()
${invalid};
alter table accounts alter version type int8, drop balance cascade;
drop function count_version, keep_funded cascade;
create or replace trigger log_end after update on accounts execute function log_event('replaced');
drop trigger log_start on accounts;
truncate log;
update accounts set version = 0 where id = 1;
select line from log order by id;

-- Referential actions, upserts and TRUNCATE.
create table parents (id int primary key, code text unique, note text, revision int default 0);
create table children (parent int references parents on delete cascade on update cascade, note text, revision int default 0);
create function revise() returns trigger language plpgsql strict as $$ begin new.revision := old.revision + 1; return new; end $$;
create function is_even(int) returns bool language sql as 'select $1 % 2 = 0';
-- let table: parents ; children
create trigger revise before update on ${table} for each row when (old.* is distinct from new.*) execute function revise();
create trigger before_row before insert or update or delete on ${table} for each row execute function log_event();
create trigger before_statement before insert or update or delete or truncate on ${table} execute function log_event();
create trigger after_row after insert or update or delete on ${table} for each row execute function log_event();
create trigger after_statement after insert or update or delete or truncate on ${table} execute function log_event();
create trigger nested after insert on parents when (pg_trigger_depth() > 0) execute function log_event();
create trigger even_id after insert on parents for each row when (is_even(new.id)) execute function log_event();
-- let write: insert into parents values (1, 'a'), (2, 'b'), (3, 'c') ; insert into children values (1), (2), (null) ; update parents set note = note where id = 1
-- let write: insert into parents values (1, 'x', 'n'), (4, 'd', 'n') on conflict (id) do update set note = excluded.note ; insert into parents values (9, 'b') on conflict (code) do update set note = 'm'
-- let write: insert into parents values (1) on conflict (id) do update set note = 'skipped' where false ; update parents set id = 11 where id = 1 ; delete from parents where false ; delete from parents where id = 2
-- let write: update children set note = (select max(code) from parents where id = parent)
delete from log; ${write}; select line from log union all select p::text from parents p union all select c::text from children c;
delete from log; truncate parents cascade; select line from log order by id;
drop function is_even;

-- A trigger sees the earlier rows of its statement, and may change any column.
create table numbered (id int primary key, number int unique);
create function assign_number() returns trigger language plpgsql as $$ begin select coalesce(max(number), 0) + 1 into new.number from numbered; return new; end $$;
create trigger assign_number before insert or update on numbered for each row execute function assign_number();
insert into numbered select generate_series(1, 20) returning *;
create or replace function assign_number() returns trigger language plpgsql as $$ declare result numbered := new; begin result.id := result.id + 100; return result; end $$;
update numbered set number = -number where id < 5 returning *;
select * from numbered where id > 100;

-- Transition tables.
create table items (id int primary key, owner int references parents on delete cascade, amount numeric(8, 2));
create function log_totals() returns trigger language plpgsql as $$ begin if tg_op <> 'DELETE' then insert into log (line) select concat_ws(' ', tg_name, 'new', count(*), sum(amount), min(p.code)) from added a left join parents p on p.id = a.owner; end if; if tg_op <> 'INSERT' then insert into log (line) select concat(tg_name, r) from removed r; end if; return null; end $$;
create trigger inserted after insert on items referencing new table as added execute function log_totals();
create trigger updated after update on items referencing old table as removed new table as added execute function log_totals();
create trigger deleted after delete on items referencing old table as removed for each row execute function log_totals();
insert into parents values (1, 'a'), (2, 'b');
-- let change: insert into items select i, i % 2 + 1, i from generate_series(1, 6) i ; update items set amount = amount * 2 where id > 3 ; update items set amount = 0 where false
-- let change: insert into items values (1, 1, 10), (7, 1, 10) on conflict (id) do update set amount = 99 ; delete from parents where id = 2
-- let change: with first as (insert into items values (8, 1, 1)) insert into items values (9, 1, 1)
delete from log; ${change}; select line from log;
-- let clause: before insert on items referencing new table as n ; after insert on items referencing old table as o ; after insert or update on items referencing new table as n ; after update on items referencing old table as n new table as n
create trigger invalid ${clause} execute function log_totals();

-- let alteration: disable trigger inserted ; enable always trigger inserted ; enable replica trigger inserted ; enable trigger all ; disable trigger user ; enable trigger missing
alter table items ${alteration}; delete from log; insert into items select max(id) + 1 from items; select line from log;
alter trigger updated on items rename to changed;
alter trigger changed on items rename to deleted;
comment on trigger changed on items is 'totals';
select tgname, tgenabled, tgoldtable, tgnewtable, pg_get_triggerdef(t.oid), description from pg_trigger t left join pg_description on objoid = t.oid where not tgisinternal and tgrelid in ('items'::regclass, 'parents'::regclass);

-- Only the creation needs privileges on the function.
create role trigger_user;
do $$ begin execute format('grant usage on schema %I to trigger_user', current_schema()); end $$;
grant select, update on numbered to trigger_user;
revoke execute on function assign_number from public;
set role trigger_user;
update numbered set number = 0 where id = 5 returning *;
-- let denied: create trigger t after insert on numbered execute function log_event() ; drop trigger assign_number on numbered ; alter table numbered disable trigger assign_number
${denied};
reset role;
grant trigger on numbered to trigger_user;
set role trigger_user;
create trigger t after update on numbered execute function assign_number();
create trigger t after update on numbered execute function log_event();
update numbered set number = 77 where id = 6;
reset role;
drop table numbered;
do $$ begin execute format('revoke usage on schema %I from trigger_user', current_schema()); end $$;
drop role trigger_user;

create view item_view as select * from items;
-- let unsupported: create trigger t instead of insert on item_view for each row execute function log_event()
-- expect: 0A000
${unsupported};
