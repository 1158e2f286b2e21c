-- The keys that reference a row act in the order of their creation, before the next level of a cascade.
create table customers (id int primary key);
create table accounts (id int primary key, customer_id int references customers on delete cascade);
create table entries (id int primary key, restricted_id int references customers on delete restrict,
  early_id int references customers, cascaded_id int references customers on delete cascade, late_id int references customers,
  deferred_id int references customers deferrable initially deferred,
  account_id int references accounts on delete cascade on update cascade);
insert into customers select generate_series(1, 6);
insert into accounts select g, g from generate_series(1, 6) g;
insert into entries values (1, 1, null, null, null, null, 1), (2, null, 2, null, null, null, 2), (3, null, 3, 3, null, null, 3),
  (4, null, null, 4, 4, null, 4), (5, null, null, null, 5, null, 5), (6, null, null, null, null, 6, 6);
-- let id: 1 ; 2 ; 3 ; 4 ; 5 ; 6
delete from customers where id = ${id};
select * from entries;

-- The modifications of a statement act in the order in which they ran.
with a as (delete from customers where id = 1 returning id) delete from accounts where id = 1 /*postgresql: and exists (table a)*/;
with a as (delete from accounts where id = 1 returning id) delete from customers where id = 1 /*postgresql: and exists (table a)*/;
with moved as (update accounts set id = 500 where id = 5 returning id),
     removed as (delete from accounts using moved where accounts.id = 2 returning accounts.id)
update accounts set id = removed.id from removed where accounts.id = 3;
with moved as (update accounts set id = 600 where id = 500 returning id) update accounts set id = 500 from moved where accounts.id = 2;
select * from entries;

-- A cascade changes a composite key once for each column.
create table stations (id int primary key) distribute by replication;
create table routes (source_id int references stations on update cascade, target_id int references stations on update cascade,
  primary key (source_id, target_id));
create table trips (id int primary key, source_id int, target_id int, foreign key (source_id, target_id) references routes on update cascade);
insert into stations values (1), (2), (3), (9);
insert into routes values (1, 2), (1, 3), (9, 9);
insert into trips values (1, 1, 2), (2, 1, 3), (3, 9, 9);
update stations set id = 100 where id = 9;
with moved as (update stations set id = 0 where id = 1 returning id) update stations set id = 1 from moved where stations.id = 2;
select * from trips;

-- Only the last version of a row must satisfy its keys.
create table tree (id int primary key, parent_id int references tree on update cascade);
insert into tree values (1, null), (2, 1), (3, 2);
update tree set id = id + 10, parent_id = 1;
update tree set id = id + 10, parent_id = 99;
select * from tree;
create table parts (id int primary key);
create table pairs (a int, b int, primary key (a, b));
create table uses (id int primary key, a int references parts on delete set null, b int references parts on delete set null,
  foreign key (a, b) references pairs match full);
insert into parts values (1), (2), (3);
insert into pairs values (1, 1), (2, 3);
insert into uses values (1, 1, 1), (2, 2, 3);
delete from parts where id = 1;
delete from parts where id = 2;
select * from uses;
