create table parent (id int primary key, code text unique);
create table child (id int primary key, parent_id int constraint child_parent references parent deferrable initially deferred,
  code text, constraint child_code foreign key (code) references parent (code) deferrable);
create table owned (parent_id int references parent on delete cascade on update restrict initially deferred, n int);
create table plain (parent_id int constraint plain_parent references parent not deferrable initially immediate);
create table tree (id int primary key, next_id int not null references tree initially deferred);
select conname, condeferrable, condeferred, pg_get_constraintdef(oid) from pg_constraint
  where contype = 'f' and connamespace = current_schema::regnamespace;
select constraint_name::text, is_deferrable::text, initially_deferred::text from information_schema.table_constraints
  where table_schema = current_schema and constraint_type = 'FOREIGN KEY';
-- let clause: not null deferrable ; check (a > 0) deferrable ; references parent not deferrable initially deferred ; references parent deferrable deferrable ; references parent initially deferred initially immediate
create table bad (a int ${clause});
-- expect: 0A000
create table bad (a int unique deferrable);
-- expect: 0A000
create table bad (a int, b int, primary key (a, b), foreign key (b, a) references bad match full deferrable);

insert into child values (1, 1);
insert into tree values (1, 2), (2, 1);
begin;
insert into child values (1, 1), (2, 2), (3, 3), (4, 4), (5, null);
insert into owned values (2, 1);
insert into parent values (1, 'a'), (2, 'b');
delete from child where id = 3;
update child set parent_id = 1 where id = 4;
commit;
begin;
insert into child values (6, 6);
update child set id = 60 where id = 6;
commit;
begin;
insert into child values (6, 1, 'missing');
rollback;

begin;
delete from parent where id = 1;
insert into parent values (1, 'c');
commit;
begin;
delete from parent where id = 1;
commit;
begin;
update parent set id = 10 where id = 1;
update child set parent_id = 10 where parent_id = 1;
commit;
begin;
update parent set id = 20 where id = 2;
rollback;
begin;
delete from parent where id = 2;
select * from owned;
delete from child where parent_id = 2;
commit;

set constraints all deferred;
begin;
set constraints plain_parent immediate;
set constraints plain_parent deferred;
rollback;
begin;
set constraints missing immediate;
rollback;
begin;
set constraints all deferred;
insert into child values (7, 7, 'g');
savepoint s;
set constraints child_code immediate;
rollback to s;
insert into plain values (7);
rollback to s;
insert into parent values (7, 'g');
set constraints all immediate;
rollback to s;
insert into child values (8, 10);
commit;
begin;
savepoint s;
insert into child values (9, 9);
rollback to s;
set constraints child_parent immediate;
savepoint s;
insert into child values (9, 9);
rollback to s;
commit;

begin;
insert into child values (11, 10);
alter table child alter id type text;
rollback;
begin;
insert into child values (11, 10);
set constraints child_parent immediate;
alter table child alter id type bigint;
commit;
alter table plain alter constraint plain_parent deferrable initially deferred;
alter table parent alter constraint parent_pkey deferrable;
alter table plain alter constraint missing deferrable;
begin;
-- input: 30
copy plain from stdin;
insert into child select n, n from generate_series(100, 5000) n;
insert into parent select n from generate_series(30, 5000) n;
commit;
select count(*), sum(parent_id) from child;
table plain;
