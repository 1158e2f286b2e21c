create table accounts (id int primary key, email text unique, balance int not null default 0 check (balance >= 0), tag int);
create unique index on accounts (tag) where balance > 0;
create table log (id int, note text);
create table cards (owner int, number int primary key, name text) distribute by hash (owner);
insert into accounts select g, 'u' || g, g * 10, g from generate_series(1, 8) g returning *;
insert into log values (1, 'a'), (1, 'a'), (2, 'b'), (null, null);
insert into cards values (1, 100, 'x'), (2, 200, 'y');

insert into accounts values (1, 'new');
insert into accounts values (20, 'u3');
insert into accounts values (20, 'same'), (21, 'same');
insert into accounts values (20, null, null);
insert into accounts values (20, null, -1);
insert into accounts values (20, null, 1, 1);
insert into accounts values (20, null, 0, 1), (21, null, 0, 1);
update accounts set balance = 5 where id = 20;
insert into cards values (3, 100, 'duplicate on another group');

update accounts set id = id + 100 where id in (1, 2) returning *;
update accounts set id = 3 where id = 4;
update accounts set id = id, email = email where id = 4;
update accounts set email = 'u5' where id = 4;
update accounts set email = 'moved', id = 44 where email = 'u4' returning id;
insert into accounts values (4, 'u4');
select * from accounts where email in ('u1', 'u4', 'moved');
update log set id = id + 1 returning *;
update cards set owner = owner + 5 where number = 100 returning *;
update cards set number = 200 where number = 100;
select * from cards where number = 100;
delete from log where id = 2 returning note;
update accounts set balance = balance - 35;
insert into log select id, email from accounts where id < 7;
insert into log select * from log;
update accounts a set balance = balance + 1 from log where log.id = a.id returning a.id, a.balance;
delete from log using accounts a where a.id = log.id and a.balance > 55 returning log.*, a.balance;
update accounts set balance = (select count(*) from log where log.id = accounts.id) where tag is null returning *;
delete from accounts where id in (select id + 2 from log) returning id, (select count(*) from accounts);

-- let rows: (3, 'u3', 1) ; (30, 'u3', 1) ; (3, 'other', 1) ; (31, 'n1', 1), (32, 'n2', 2), (3, 'u3', 3)
-- let rows: (33, 'n3', 1), (33, 'n4', 2) ; (34, 'n5', 1), (35, 'n5', 2) ; (3, 'u3', 1), (3, 'u3', 2) ; (3, 'u3', -1) ; (36, null, 1), (37, null, 1)
-- let action: do nothing ; (id) do nothing ; (email) do nothing
-- let action: (id) do update set balance = a.balance + excluded.balance ; (email) do update set balance = a.balance + excluded.balance
-- let action: (id) do update set email = excluded.email || '+' || a.id where excluded.balance < 2 ; (email) do update set id = excluded.id
-- let action: (id) do update set balance = (select count(*) from log where log.id = a.id)
with written as (insert into accounts as a (id, email, balance) values ${rows} on conflict ${action} returning *),
  removed as (delete from accounts where id between 30 and 39 and balance > 5 returning id)
select * from written;
select * from accounts;
insert into accounts values (60, 'p', 1, 7) on conflict (tag) where balance > 0 do update set balance = 77;
insert into cards values (9, 100, 'z'), (9, 300, 'z') on conflict (number) do update set owner = excluded.owner returning *;
select * from cards;

with moved as (delete from log where id = 3 returning *) insert into log select id + 50, note from moved returning *;
with unread as (update accounts set balance = 1000 where id = 3) select balance from accounts where id = 3;
select balance from accounts where id = 3;
with debit as (update accounts set balance = balance - 7 where id = 3 and balance >= 7 returning id),
  credit as (update accounts set balance = balance + 7 where id = 44 and exists (select from debit) returning id)
insert into log select id, 'debit' from debit union all select id, 'credit' from credit returning *;
with many as (insert into log select g, 'bulk' from generate_series(1, 50) g returning id) select count(*) from (select from many limit 1) s;
select count(*) from log;

begin;
-- let lock: for update ; for share nowait ; for no key update skip locked ; for key share
select * from accounts order by id limit 2 offset 1 ${lock};
select a.id, l.note from accounts a join log l on l.id = a.id where a.id = 3 ${lock};
select id from accounts where email = 'moved' ${lock};
update accounts set balance = 9 where id = (select id from accounts order by id desc limit 1 for update skip locked) returning id;
savepoint before_failure;
insert into accounts select g, 'bulk' || least(g, 508) from generate_series(500, 509) g;
rollback to before_failure;
insert into accounts values (500, 'bulk501');
commit;
select * from accounts;

-- Later rows of an upsert see the earlier ones, also through a global index.
create table users (id int primary key, email text, visits int default 0);
create unique index on users (lower(email));
insert into users select g, 'u' || g % 7 from generate_series(1, 40) g on conflict do nothing returning id;
insert into users select g % 5 + 50, 'v' || g % 9 from generate_series(1, 40) g on conflict do nothing returning *;
insert into users values (90, 'U1'), (91, 'u1') on conflict (lower(email)) do update set email = 'freed' returning *;
insert into users values (92, 'w'), (93, 'u2'), (94, 'W') on conflict (lower(email)) do update set visits = 1;
insert into users values (92, 'w'), (93, 'u2'), (94, null), (95, null) on conflict (lower(email)) do update set visits = 1 returning *;
update users set visits = v.visits, id = users.id + 100 from (values (2, 7), (3, 8), (999, 9)) v (id, visits) where users.id = v.id returning users.*, v.id;
delete from users using (values (4), (4), (5)) v (id) where users.id = v.id returning *;
select * from users;

-- Volatile functions run after the sort, and only for the rows that are returned.
create sequence numbers;
select id, nextval('numbers') from users order by email desc, id limit 3;
select nextval('numbers');

-- Changes of rows that a global index finds.
create table handles (id int primary key, handle text unique, amount int);
insert into handles select g, 'h' || g, g from generate_series(1, 9) g;
-- let found: handle = 'h1' ; handle = 'h2' and amount > 100 ; handle in ('h3', 'h4', 'h3', 'none') ; handle = null ; handle = 'h5' or handle = 'h6'
update handles set amount = amount + 1 where ${found};
update handles set id = id + 100, amount = (select count(*) from handles) where ${found} returning *;
with changed as (update handles set amount = -amount where ${found} returning amount) select sum(amount) from changed;
update handles set handle = 'h8' where handle = 'h7';
update handles set handle = 'renamed' where handle = 'h7' returning id, handle;
delete from handles where ${found} returning id;
select * from handles where handle in ('h1', 'h2', 'h7', 'h9', 'renamed');

-- An entry with a NULL ends with the row key, which passes from one row to the next.
create table cards (id int primary key, customer_id int, closed_on date, unique (customer_id, closed_on));
insert into cards select g, 7, null from generate_series(1, 3000) g;
update cards set id = id - 1;
select count(*), sum(id) from cards where customer_id = 7;
with removed as (delete from cards where id < 10 returning id) insert into cards select id, 7, null from removed;
select count(*), sum(id) from cards where customer_id = 7;
