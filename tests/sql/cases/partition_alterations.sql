-- DDL on a partitioned table whose partitions have their own defaults, constraints and dependents.

create type state as enum ('open', 'closed');
create domain priority as int default 1;
create table accounts (id int primary key);
insert into accounts values (1), (2);
create table late (id int not null, month int not null, account int, flags int not null, code varchar(3) default 'USD', state state default 'closed' check (state <> 'open'), priority priority default 7, serial_number serial, constraint positive_id check (id > 0));
create table entries (id int not null, month int not null, account int, flags int not null, code varchar(3) default 'EUR', state state default 'open', priority priority, serial_number int, constraint positive_id check (id > 0)) partition by list (month);
create table early partition of entries for values in (1);
alter table entries attach partition late for values in (2);
alter table late add primary key (id, flags);
alter table late add foreign key (account) references accounts;
create index by_flags on late (to_hex(flags));
alter table early add check (length(to_hex(id * -1)) <= 8);
alter table early alter code set default 'GBP';
create view codes as select code from late;
create policy own_account on early using (account = 1);
insert into early (id, month, account, flags) values (1, 1, 1, -1);
insert into late (id, month, account, flags) values (1, 2, 1, -1);

-- let change: alter table entries alter code set default 'EUR' ; alter table only entries alter code set default 'CHF' ; alter table entries alter code drop default ; alter table entries alter serial_number drop default
-- let change: alter table entries alter flags drop not null ; alter table entries alter serial_number drop not null ; alter table entries alter account set not null
-- let change: alter table entries alter flags type bigint ; alter table entries alter id type bigint ; alter table entries alter code type text ; alter table entries alter account type bigint ; alter table entries alter serial_number type bigint
-- let change: drop policy own_account on early; alter table entries alter account type bigint using account + 1 ; drop policy own_account on early; alter table entries alter account type bigint using account + 5
-- let change: drop view codes; alter table entries alter code type text ; alter type state rename value 'open' to 'pending' ; alter domain priority set default 2 ; alter domain priority add check (value < 5)
-- let change: alter table entries drop code ; alter table entries drop code cascade ; alter table entries drop account ; alter table entries drop account cascade ; alter table entries drop serial_number ; drop type state cascade
-- let change: alter table late rename constraint positive_id to other ; alter table entries rename constraint positive_id to other ; create index early_flags_idx on entries (account); create index late_id_idx on entries (id)
rollback; begin; ${change}; insert into early (id, month, flags, account) values (2, 1, 2, 1); insert into late (id, month, flags, account) values (2, 2, 2, 1); select e::text from entries e; select id from late where to_hex(flags) = 'ffffffffffffffff'; select attrelid::regclass::text, attname, attnotnull, atthasdef from pg_attribute where attrelid in ('early'::regclass, 'late'::regclass) and attnum > 0 and not attisdropped; select relname from pg_class where relnamespace = current_schema()::regnamespace and relkind in ('S', 'v'); rollback; select setval('late_serial_number_seq', 1);
rollback;

create sequence numbers;
create function ignore_change() returns trigger language plpgsql as $$ begin return null; end $$;
create trigger on_priority after update of priority on early execute function ignore_change();
alter table only entries alter serial_number set default nextval('numbers');
-- let removal: drop sequence numbers cascade ; alter table entries drop priority ; alter table entries drop priority cascade
-- let removal: alter table early alter flags set default 3; alter table entries alter flags add generated always as identity ; alter table entries add foreign key (id) references accounts
rollback; begin; ${removal}; select adrelid::regclass::text, adnum from pg_attrdef where adrelid in ('early'::regclass, 'late'::regclass); select tgname from pg_trigger where tgrelid = 'early'::regclass and not tgisinternal; select conrelid::regclass::text, conname, conislocal, coninhcount, conparentid <> 0, pg_get_constraintdef(oid) from pg_constraint where contype = 'f' and connamespace = current_schema()::regnamespace;
rollback;

-- A check of the parent adopts an equal one of a partition.
alter table late add constraint small_flags check (flags > -5);
insert into early (id, month, flags) values (3, 1, -9);
-- let check: alter table entries add constraint small_flags check (flags > -5) ; alter table entries add constraint small_flags check (flags > -5) not valid ; alter table entries validate constraint small_flags
-- let check: delete from early where id = 3; alter table early validate constraint small_flags; alter table entries alter flags set default 0 ; alter table entries drop constraint small_flags
-- let check: alter table late add constraint small_flags check (flags > -5) not valid ; alter table entries add constraint small_flags check (flags > -5)
${check};
select conrelid::regclass::text, convalidated from pg_constraint where conname = 'small_flags' and connamespace = current_schema()::regnamespace;
alter table entries drop constraint if exists small_flags;
alter table late validate constraint small_flags;
alter table entries add constraint small_flags check (flags > -5) not valid;
alter table early validate constraint small_flags;
alter table entries add note text;
select conrelid::regclass::text, convalidated from pg_constraint where conname = 'small_flags' and connamespace = current_schema()::regnamespace;

-- A referenced table is dropped together with a partition that is older than it.
create table first_orders (id int primary key);
create table orders (id int primary key) partition by range (id);
alter table orders attach partition first_orders default;
create table lines (order_id int references orders);
insert into orders values (1);
insert into lines values (1);
drop table first_orders, orders cascade;

-- Lists are pruned by an array, and must not overlap.
create table sales (region int) partition by list (region);
create table north partition of sales for values in (3, 1, 1, null);
create table south partition of sales for values in (4);
create table elsewhere partition of sales default;
insert into sales values (1), (2), (3), (4), (null);
-- let regions: 1, 2 ; 4, 4, 1 ; 1, 1, 2, null ; null ; 2 ; 3, 9, 4, 2
select * from sales where region = any ('{${regions}}'::int[]);
-- let bound: 7, 8, 9, 10, 3 ; null ; 5, 4 ; 5, 6
create table west partition of sales for values in (${bound});

-- An enum as the partition column.
create table tickets (id int, state state) partition by list (state);
create table open_tickets partition of tickets (check (state <> 'closed')) for values in ('open');
create table other_tickets partition of tickets default;
insert into tickets values (1, 'open'), (2, 'closed');
alter type state add value 'disputed';
alter type state rename value 'closed' to 'done';
alter type state rename value 'open' to 'new';
insert into tickets values (3, 'new'), (4, 'disputed');
select * from open_tickets;
select * from tickets where state = 'done';
drop table tickets, entries, accounts cascade;
