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
update accounts set version = 0;
select line from log order by id;

create trigger log_before before delete on entries for each row execute function log_event();
create trigger log_truncation before truncate on entries execute function log_event();
-- let unsupported: delete from accounts ; truncate entries ; insert into accounts values (1) on conflict (id) do update set version = 1
-- let unsupported: create trigger t after insert on accounts referencing new table as added execute function log_event() ; create trigger t after update on accounts for each row when (old.* is distinct from new.*) execute function log_event()
-- expect: 0A000
${unsupported};
