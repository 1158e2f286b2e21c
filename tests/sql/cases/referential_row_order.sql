-- The outcome does not depend on the order of the rows. The manual leaves that order open: a check fails "if any
-- referencing rows still exist when the constraint is checked" (5.4.5). The insertion order selects PostgreSQL's outcome.
/*postgresql: set enable_indexscan = off;*/ select;

-- A check of RESTRICT or NO ACTION sees the references that only the action of another deleted row removes.
create table accounts (id int primary key, code text unique);
create table restricted (id int primary key, source_id int references accounts on delete cascade,
  source_code text references accounts (code) on delete cascade, target_id int references accounts on delete restrict);
create table checked (id int primary key, source_id int references accounts on delete cascade,
  source_code text references accounts (code) on delete cascade, target_id int references accounts deferrable);
insert into accounts select g, 'c' || g from generate_series(3000, 1, -1) g;
insert into restricted values (1, 1, null, 2), (2, 2, null, 1), (3, null, 'c3', 4), (4, null, 'c4', 3), (5, 5, null, 6), (6, 6, 'c5', 5);
insert into checked values (1, 11, null, 12), (2, 12, null, 11), (3, 13, null, 14), (4, 14, null, 14);
insert into checked select g, g, null, g + 1 from generate_series(100, 2999) g;
delete from accounts where id in (1, 2);
delete from accounts where id in (3, 4);
delete from accounts where id in (5, 6);
delete from accounts where id in (11, 12);
delete from accounts where id in (13, 14);
delete from accounts where id in (13, 50);
delete from accounts where id in (14, 51);
delete from accounts where id >= 100;
begin;
set constraints all deferred;
delete from accounts where id in (11, 12);
commit;
table restricted;
table checked;

create table members (tenant int, id int, primary key (tenant, id));
create table messages (id int primary key, tenant int, sender int, recipient int,
  foreign key (tenant, sender) references members on update cascade on delete set null,
  foreign key (tenant, recipient) references members on update restrict);
insert into members values (1, 1), (1, 2), (2, 2), (2, 1);
insert into messages values (1, 1, 1, 2), (2, 1, 2, 1), (3, 2, 1, 2);
update members set tenant = 11 where tenant = 1;
delete from members where tenant = 1;
update members set tenant = 12 where tenant = 2;
delete from members where tenant = 12;
table messages;

-- The check of an older key precedes the action of a newer key.
create table wallets (id int primary key);
create table payments (id int primary key, target_id int references wallets deferrable,
  auditor_id int references wallets on delete restrict, source_id int references wallets on delete cascade);
insert into wallets select generate_series(3000, 1, -1);
insert into payments values (1, 2, null, 1), (2, null, 4, 3), (3, 6, null, 5), (4, null, 7, 7), (5, 9, null, 9), (6, 11, null, 12);
insert into payments select g, g + 1, g + 1, g from generate_series(100, 2999) g;
delete from wallets where id in (1, 2);
delete from wallets where id in (3, 4);
delete from wallets where id in (5, 6);
delete from wallets where id in (7, 8);
delete from wallets where id in (9, 10);
delete from wallets where id in (10, 11);
delete from wallets where id >= 100;
begin;
set constraints all deferred;
delete from wallets where id in (5, 6, 9);
commit;
table payments;

create table authors (tenant int, id int, primary key (tenant, id));
create table letters (id int primary key, tenant int, sender int, recipient int,
  foreign key (tenant, recipient) references authors on update restrict,
  foreign key (tenant, sender) references authors on update cascade on delete set null);
insert into authors values (1, 1), (1, 2), (2, 2), (2, 1);
insert into letters values (1, 1, 2, 1), (2, 2, 1, 2);
update authors set tenant = 11 where tenant = 1;
delete from authors where tenant = 1;
update authors set tenant = 12 where tenant = 2;
delete from authors where tenant = 12;
table letters;

-- The keys reference two different tables, which one statement reaches through cascades.
create table firms (id int primary key, code int unique);
create table buyers (id int primary key references firms on delete cascade);
create table sellers (id int primary key references firms on delete cascade);
create table trades (id int primary key, buyer_id int references buyers on delete cascade, seller_id int references sellers on delete restrict);
insert into firms select g, g from generate_series(6, 1, -1) g;
insert into buyers select generate_series(1, 4);
insert into sellers select generate_series(1, 4);
insert into trades values (1, 1, 2), (2, 2, 1), (3, 3, 4), (4, 4, 4);
delete from firms where id in (1, 2);
delete from firms where id in (3, 4);
delete from firms where id in (4, 7);
table trades;

-- The same holds if one deleted row reaches both firms, unless an earlier level removes the references.
create table markets (id int primary key);
insert into markets values (1);
begin;
alter table firms add market int default 1 references markets on delete cascade;
savepoint restricted;
delete from markets;
rollback to restricted;
alter table trades add firm int default 2 references firms on delete cascade;
delete from markets;
table trades;
rollback;

-- One UPDATE changes two referenced keys.
create table labels (id int primary key, firm int references firms on update cascade references firms (code) on update restrict);
update firms set code = null where id = 5;
update firms set code = 5 where id = 6;
update firms set code = 6 where id = 5;
insert into labels values (1, 5), (2, 6);
update firms set id = id + 10, code = code + 10 where id in (5, 6);
table labels;

-- A new reference is checked before the statement's actions. PostgreSQL does so if it writes the reference first.
create table owners (id int primary key);
-- let action: cascade ; set null ; set default
-- let removal: delete from owners where id = 1 returning 1 ; update owners set id = 3 where id = 1 returning 1
-- let addition: insert into pets values (2, 1), (3, 1) returning 1 ; update pets set owner = 1 returning 1
-- let root: select 1 ; table a ; table b
drop table if exists pets; truncate owners; insert into owners values (1), (2); create table pets (id int primary key,
  owner int references owners on delete ${action} on update ${action}); insert into pets values (1, 2); with a as (${removal}),
  b as (${addition}) /*snapshard: ${root}*/ /*postgresql: table b*/; table pets;
