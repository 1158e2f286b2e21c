create table parent (id int primary key, code text unique, a int, b int, balance int default 0, unique (b, a));
create table restricted (id int primary key, parent_id int8 references parent on delete restrict on update restrict);
create table plain (parent_id int references parent, code text references parent (code));
create table cascaded (parent_id int references parent on delete cascade on update cascade, n int, primary key (parent_id, n));
create table nested (id int primary key, parent_id int, n int, foreign key (parent_id, n) references cascaded on delete cascade on update cascade);
create table nulled (id int primary key, code text references parent (code) on delete set null on update set null);
create table defaulted (id int primary key, parent_id int default 1 references parent on delete set default on update set default);
create table paired (id int primary key, a int, b int, foreign key (a, b) references parent (a, b) match full);
create table tree (id int primary key, parent_id int references tree on delete cascade on update cascade);
insert into parent select g, 'p' || g, g, g + 1 from generate_series(1, 12) g;

insert into plain values (2, 'p3'), (null, null), (2, null);
insert into plain values (99, null);
insert into plain values (2, 'missing');
insert into restricted values (1, 4);
insert into restricted values (2, 4294967300);
insert into paired values (1, 5, 6), (2, null, null);
insert into paired values (3, 5, null);
insert into paired values (3, 6, 5);
update plain set parent_id = 98 where code = 'p3';
update plain set parent_id = 1 where code = 'p3';
insert into restricted values (1, 97) on conflict (id) do update set parent_id = excluded.parent_id;
insert into restricted values (1, 97) on conflict do nothing;
with child as (insert into plain values (50, 'p50')) insert into parent values (50, 'p50');

update parent set balance = 5, id = id, code = code;
-- let referenced: 2 ; 3 ; 4 ; 5
delete from parent where id = ${referenced};
update parent set id = -id, code = upper(code), a = -a where id = ${referenced};
insert into parent values (${referenced}) on conflict (id) do update set id = -parent.id, code = null, b = null;

insert into cascaded select p, n from generate_series(6, 8) p, generate_series(1, 3) n;
insert into nested select parent_id * 10 + n, parent_id, n from cascaded;
insert into nulled values (1, 'p6'), (2, 'p7'), (3, 'p9');
insert into defaulted values (1, 6), (2, 7), (3, 10);
delete from parent where id = 6;
update parent set id = 70, code = 'p70' where id = 7;
select * from cascaded;
select * from nested;
select * from nulled;
select * from defaulted;
delete from plain where parent_id = 1;
delete from parent where id = 1;

insert into tree select g, nullif(g / 2, 0) from generate_series(31, 1, -1) g;
insert into tree values (40, 40);
insert into tree values (41, 42);
update tree set id = id + 100 where id in (3, 6, 40);
delete from tree where id = 2;
select * from tree;
delete from tree;

begin;
insert into parent values (80);
insert into plain values (80);
delete from parent where id = 80;
rollback;
begin;
delete from plain where parent_id = 2;
delete from parent where id = 2;
insert into plain values (2);
rollback;
select * from parent;

-- A cascade also copies an equal value that prints differently.
CREATE TABLE scaled_rates (rate numeric PRIMARY KEY, term interval UNIQUE, base_rate numeric REFERENCES scaled_rates ON UPDATE CASCADE);
CREATE TABLE scaled_loans (id int PRIMARY KEY, rate numeric REFERENCES scaled_rates ON UPDATE CASCADE,
  term interval REFERENCES scaled_rates (term) ON UPDATE CASCADE, first_rate numeric REFERENCES scaled_rates);
INSERT INTO scaled_rates VALUES (1.0, '30 days', 1.0), (2.0, '1 day', 1.0);
INSERT INTO scaled_loans VALUES (1, 1.0, '30 days', 1.0), (2, 2, '24 hours', 2);
UPDATE scaled_rates SET rate = 1.000, term = '1 month' WHERE rate = 1;
UPDATE scaled_rates SET rate = rate, term = term;
TABLE scaled_rates;
TABLE scaled_loans;

-- SET DEFAULT restores a reference that a cascade has already moved. That is no concurrent update.
create table depots (id int primary key);
create table vans (id int primary key, depot int default 1 references depots on delete set default on update cascade initially deferred);
insert into depots values (1), (2); insert into vans values (1, 1), (2, 2);
with moved as (update depots set id = 3 where id = 1 returning id) delete from depots where id = 2;
table vans;
alter table vans drop constraint vans_depot_fkey, add foreign key (depot) references depots on delete cascade on update set default initially deferred;
insert into depots values (1);
with removed as (delete from depots where id = 1 returning id) update depots set id = 4 where id = 3 and exists (table removed);
table vans;
