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
create table bad (a int primary key deferrable);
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

create table slots (id int primary key, position int constraint by_position unique deferrable, a text, b numeric,
  constraint by_pair unique (a, b) deferrable initially deferred);
select conname, condeferrable, condeferred, pg_get_constraintdef(oid), indisunique, indimmediate, pg_get_indexdef(conindid, 0, true)
  from pg_constraint join pg_index on indexrelid = conindid where conrelid = 'slots'::regclass;
insert into slots select n, n, 'a', n from generate_series(1, 3000) n;
insert into slots values (0, null, 'a', null), (-1, null, 'a', null);
update slots set position = position + 1, b = 3001 - b;
-- let row: (-2, 5, null, null) ; (-2, null, 'a', 1.0) ; (-2, 0, null, null), (-3, 0, null, null)
insert into slots values ${row};
-- let target: (position) ; on constraint by_pair ; (id)
insert into slots values (-2, 5) on conflict ${target} do nothing;
insert into slots values (-2, 5) on conflict do nothing;
insert into slots values (1, 5) on conflict (id) do update set position = 5;
create table bad (position int references slots (position));
begin;
update slots set b = 1 where id = 1;
select id from slots where a = 'a' and b = 1;
update slots set b = 3000 where id = 3000;
commit;
begin;
set constraints by_position deferred;
update slots set position = 7 where id in (1, 2);
delete from slots where id = 2;
commit;
alter table slots alter b type int using b / 2;
alter table slots alter b type int;
alter table slots add unique (a) deferrable;
alter table slots add unique (b) deferrable;
begin;
alter table slots add unique (a) deferrable;
rollback;
update slots set b = 2, a = 'b' where id = 1;
select count(*), sum(position), sum(b) from slots;
