-- Range and list partitions.

create table accounts (id int primary key);
create table entries (account int references accounts on delete cascade, removed int, day date, id serial, reference text, amount int check (amount <> 0), primary key (account, day, id), unique (reference, day)) partition by range (day);
alter table entries drop removed;
select count(*) from entries;
insert into accounts select generate_series(0, 9);
insert into entries (account, day, amount) values (1, '2026-01-01', 1);
create table march partition of entries for values from ('2026-03-01') to ('2026-04-01');
create table january partition of entries for values from (minvalue) to ('2026-02-01');
create table other partition of entries default;
create table february partition of entries (check (amount < 5000)) for values from ('2026-02-01') to (date '2026-02-01' + 28);
insert into entries (account, day, reference, amount) select i % 10, date '2026-01-01' + i % 130, 'r' || i, i from generate_series(1, 3000) i;
create index by_amount on entries (amount);
-- let table: entries ; january ; february ; march ; other
select count(*), sum(amount), min(day), max(day) from ${table};

-- let operator: = ; < ; <= ; > ; >= ; <>
-- let day: '2026-01-31' ; '2026-02-01' ; '2026-04-01' ; null ; (select max(day) from february) ; timestamp '2026-03-01 12:00'
select count(*), sum(amount) from entries where day ${operator} ${day};
select count(*), sum(amount) from entries where day >= '2026-02-01' and day ${operator} ${day};
-- parameters: ["2026-02-27", "2026-04-01"]
select count(*) from entries where day between $1 and $2;
-- let order: day, id ; day desc, id desc ; amount ; amount desc
select * from entries where account = 3 order by ${order} limit 150;
select * from entries order by account, day, id;
select * from entries order by amount desc limit 1500;
select * from entries where account = 1 and id = 41 and day in ('2026-01-02', '2026-02-11', '2026-05-01');
select * from entries where reference = 'r41' and day in ('2026-01-02', '2026-02-11');
select account, count(*) from entries group by 1;
select a.id, e.* from accounts a, lateral (select * from entries where account = a.id and day > date '2026-01-01' + 14 * a.id order by day, id limit 2) e;
select count(*) from generate_series(0, 129) i join entries on account = 1 and day = date '2026-01-01' + i;
select count(*) from (select from entries where amount < 100 for update) locked;

-- let write: insert into entries (account, day, amount) values (99, '2026-01-01', 1) ; insert into march (account, day, amount) values (99, '2026-03-01', 1) ; insert into march (account, day, amount) values (1, '2026-01-01', 1)
-- let write: insert into other (account, day, amount) values (1, '2026-03-01', 1) ; insert into entries (account, day, amount) values (1, '2026-02-01', 6000) ; update march set day = day + 40
-- let write: insert into entries values (5, '2026-02-11', 0, 'r41', 1) ; insert into february values (5, '2026-02-11', 0, 'r41', 1) ; update entries set day = day + 40, amount = amount + 1 where account < 5
-- let write: insert into entries values (1, '2026-02-11', 41, 'x', 7), (1, '2026-03-11', 41, 'x', 7) on conflict (account, day, id) do update set day = '2027-01-01', amount = 6000
-- let write: insert into entries values (5, '2026-02-11', 0, 'r41', 1), (5, '2026-03-11', 0, 'r41', 1) on conflict (reference, day) do update set account = 2 ; insert into entries select * from entries on conflict do nothing
-- let write: delete from accounts where id < 3 ; delete from entries where amount % 3 = 0 ; update entries set account = 9 - account, reference = reference || 'x' ; truncate february ; truncate entries
-- let write: alter table entries alter amount type numeric ; alter table entries add note text default 'n' ; drop table february ; alter table entries detach partition march
rollback; begin; ${write}; select count(*), sum(account), sum(amount), max(day), (select count(*) from entries where amount between 30 and 90), (select count(*) from other) from entries;
rollback;
-- input: 1,2026-02-02,9001,1
-- input: 2,2030-01-01,9002,1
copy entries (account, day, id, amount) from stdin (format csv);
select * from other where id > 9000;

-- let bound: for values from ('2026-03-31') to ('2026-04-02') ; for values from ('2026-04-01') to ('2026-05-01') ; default ; for values in ('2040-01-01') ; for values from ('2041-01-01') to ('2040-01-01') ; for values from (null) to (maxvalue)
create table invalid partition of entries ${bound};
-- let invalid: alter table entries add unique (id) deferrable ; alter table entries drop day ; alter table entries alter day type timestamp ; alter table march drop amount ; alter table march rename amount to total
-- let invalid: drop index march_amount_idx ; alter table march drop constraint entries_amount_check ; alter table march drop constraint entries_account_fkey ; alter table accounts detach partition march
-- let invalid: alter table entries detach partition accounts ; alter table entries attach partition accounts for values from ('2050-01-01') to (maxvalue) ; alter table entries add check (amount < 100) ; create unique index on entries (day)
-- let invalid: alter table entries add foreign key (amount) references late_amounts (amount)
create table late_amounts (amount int primary key);
insert into late_amounts select distinct amount from entries where day >= '2026-02-01';
${invalid};

alter table entries detach partition march;
insert into march (account, day, amount) values (99, '2026-03-01', 1);
alter table entries attach partition march for values from ('2026-03-02') to ('2026-04-01');
alter table entries attach partition march for values from ('2026-03-01') to ('2026-04-01');
alter table entries add note text default 'old';
create table future (like entries including defaults including constraints);
insert into future values (99, '2040-01-01', 1, 'f', 50, null), (2, '2040-01-02', 2, 'f', 51, 'new');
alter table entries attach partition future for values from ('2040-01-01') to (maxvalue);
update future set account = 1;
alter table entries attach partition future for values from ('2040-01-01') to (maxvalue);
alter table entries rename note to remark;
select * from entries where amount in (50, 51);
select * from future where reference = 'f' and day = '2040-01-01';
select relname, relkind, relispartition, pg_get_expr(relpartbound, c.oid), pg_get_partkeydef(c.oid), inhparent::regclass::text from pg_class c left join pg_inherits on inhrelid = c.oid where relnamespace = current_schema()::regnamespace;

-- Lists, row IDs, triggers, and the constraints of one partition.
create table jobs (id int, queue text, owner int, origin text) partition by list (queue);
create table mail partition of jobs for values in ('mail', null);
create table reports partition of jobs (foreign key (owner) references accounts, primary key (id)) for values in ('daily', 'weekly');
create function record_origin() returns trigger language plpgsql as $$ begin new.origin := tg_table_name; return new; end $$;
create trigger record_origin before insert on jobs for each row execute function record_origin();
create unique index on jobs (owner, queue);
-- let job: insert into jobs values (1, 'mail', 99), (2, null, 2), (3, 'daily', 3) ; insert into mail values (3, 'mail', 4) ; insert into jobs values (4, 'daily', 99) ; insert into jobs values (4, 'other', 1)
${job}; select * from jobs;
-- expect: 0A000
update jobs set queue = 'weekly' where id = 2;
alter table jobs disable trigger record_origin;
-- let move: update jobs set queue = 'weekly' where id = 1 ; update jobs set queue = 'weekly' where owner = 4 ; update jobs set queue = 'weekly' where owner in (2, 3) ; update jobs set owner = 98 where id = 2
${move}; select *, (select count(*) from jobs where owner = 2 and queue = 'weekly') from jobs;
select * from jobs where queue > 'n' or queue is null;

-- A foreign key that references a partitioned table.
create table receipts (reference text, day date, foreign key (reference, day) references entries (reference, day));
-- let receipt: insert into receipts values ('r41', '2026-02-11') ; insert into receipts values ('r41', '2026-03-11') ; delete from february ; delete from entries ; truncate february ; alter table entries detach partition february
${receipt};

-- let unsupported: select * from only entries ; create table t (a int) partition by hash (a) ; create table t (a int) partition by range ((a + 1)) ; create table t partition of jobs for values in ('t') partition by list (id)
-- let unsupported: insert into jobs values (1) on conflict do nothing ; create trigger t before insert on mail for each row execute function record_origin() ; create table t (a int references reports)
-- expect: 0A000
${unsupported};
create table months (month int) partition by list (month);
create table closed_month partition of months default;
create function reject_change() returns trigger language plpgsql as $$ begin raise 'closed: %', tg_table_name; end $$;
create trigger guard before truncate on closed_month execute function reject_change();
truncate months;
drop table months;
drop function record_origin cascade;
drop table accounts, entries, jobs cascade;
select relname from pg_class where relnamespace = current_schema()::regnamespace;
