-- An upsert that assigns a unique column evaluates the assignment first to choose its lock mode.
create table accounts (id int primary key, code int unique, email varchar(8) unique, balance int);
create table entries (account_id int references accounts on update cascade);
create sequence codes start 100;
insert into accounts select g, g, 'e' || g, 0 from generate_series(1, 20) g;
insert into entries values (1), (2);
-- let arbiter: id ; code
-- let value: excluded.email ; accounts.email ; null ; coalesce(accounts.email, excluded.email) ; (select 's' || accounts.id) ; 'too long ' || accounts.id
insert into accounts select g, g, 'n' || g, 0 from generate_series(10, 30) g
  on conflict (${arbiter}) do update set email = ${value} returning *;
insert into accounts values (1, 1, 'x', 0), (40, 40, 'y', 0)
  on conflict (${arbiter}) do update set code = 1 / accounts.balance where accounts.balance <> 0;
insert into accounts values (1, 1, 'x', 0), (1, 1, 'z', 0) on conflict (${arbiter}) do update set email = excluded.email;
insert into accounts values (null, 1, 'x', 0) on conflict (${arbiter}) do update set email = excluded.email;
insert into accounts values (1, 1, 'e2', 0) on conflict (${arbiter}) do update set email = excluded.email;
insert into accounts values (3, 3, 'x', 0) on conflict (id) do update set code = nextval('codes');
insert into accounts values (1, 1, 'x', 0) on conflict (id) do update set id = 51;
insert into accounts values (52, 2, 'x', 0), (53, null, 'z', 0) on conflict (code) do update set id = excluded.id;
table accounts;
table entries;

create table tags (name text unique, alias text unique);
insert into tags values ('a', 'b');
insert into tags values ('a', 'c'), ('d', 'e') on conflict (name) do update set alias = excluded.alias returning *;
