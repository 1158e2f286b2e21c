-- The order of the writes within one statement.
create table jobs (id int primary key, amount int);
create table archive (id int primary key, amount int);
insert into jobs select g, g * 10 from generate_series(1, 9) g;

-- A WITH query that the statement does not read runs too, and does not hide rows from a locking clause.
with finished as (select * from jobs where id <= 2 for update), removed as (delete from jobs where id <= 2)
insert into archive select * from finished returning *;
with unread as (insert into jobs values (5, 0)) delete from jobs where id = 5;
with unread as (delete from jobs where id = 6) select * from jobs where id = 6 for update;
with removed as (delete from jobs where id = 7 returning *),
     stored as (insert into archive select id, (select sum(amount) from removed) from removed)
update jobs set amount = -1 where id = 8;
with unread as (insert into archive select g, 0 from generate_series(100, 3000) g) select * from jobs order by id limit 1;
with unread as (update archive set amount = 1 / (id - 3000)) select * from archive;
with removed as (delete from jobs where id = 9 returning *),
     stored as (insert into archive select * from jobs where id = 9 for update returning *)
select (select count(*) from stored), (select count(*) from removed);
select * from jobs;
select * from archive;

-- A row of an upsert sees the writes of the preceding rows, whatever subqueries compute them.
create table users (id int primary key, email text unique, total bigint);
insert into users values (3, 'e1', 0);
-- let total: (select sum(a.amount) from jobs j join archive a on a.id = j.amount where j.id = users.id)
-- let total: (select a.amount from jobs j join archive a on a.id = j.amount where j.id = users.id)
-- let total: (select max(amount) from jobs where amount < users.id) ; (users.id in (select id from jobs))::int
-- let total: (select count(*) from jobs j join archive a on a.amount = j.amount where j.id > users.id)
insert into users select (select max(id) from users) + g, case when g < 3 then 'e1' else 'x' || (select max(id) from users) + g end
from generate_series(1, 6) g on conflict (email) do update set email = 'old' || users.id, total = ${total} returning *;
select * from users;
