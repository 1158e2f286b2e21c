-- Modifying WITH queries run whole, in written order, and a locking clause does not see their effects.
-- Manual, 7.8.4: "the order in which the specified updates actually happen is unpredictable", and the
-- sub-statements "cannot 'see' one another's effects on the target tables".
create table jobs (id int primary key, amount int);
create table archive (id int);

-- let reader: select id from a where exists (select from b) ; select id from a where 1 in (select id from b)
-- let reader: select id from a where id in (select id from b) ; select id from a where id = (select id from b)
-- let reader: select id from a where not exists (select from b) ; select id from a where (select count(*) from b) >= 0
-- let reader: select id from a where exists (select from b where b.id = a.id)
-- let reader: select id from a where not exists (select from b where b.id = a.id)
-- let reader: select id from a where id not in (select id from b)
-- let reader: select case when exists (select from a) then (select id from b) end
-- let reader: select coalesce((select id from a), (select id from b)) ; select (select id from a) + (select id from b)
-- let reader: select (select id from b) from a ; select id from a order by (select id from b)
-- let reader: select id from a limit (select count(*) from b) ; select max(id) from a having exists (select from b)
-- let reader: select max(id) from a having count(*) = (select count(*) from b)
-- let reader: select a.id from a, b ; select a.id from a join b using (id) ; select b.id from a left join b using (id)
-- let reader: select a.id from a right join b using (id) ; select a.id + b.id from a full join b using (id)
-- let reader: select a.id from a join jobs on exists (select from b)
-- let reader: select s.id from a, lateral (select id from b where b.id = a.id limit 1) s
-- let reader: select id from a union all select id from b ; select id from a except select id from b
-- let reader: select id from a intersect select id from b ; values ((select id from a)), ((select id from b))
-- let reader: select id from (select id from a limit 1) s where exists (select from b)
-- let other: insert into jobs values (1, 20) on conflict do nothing returning id
-- let other: update jobs set amount = 30 where id = 1 returning id ; select id from jobs where id = 1 /*snapshard: for update*/
-- let other: select id from jobs order by id limit 1 /*snapshard: for update skip locked*/ ; select id from jobs where amount = 10 limit 1 /*snapshard: for share*/
-- let removal: delete from jobs where id = 1 returning id
-- let root: c as (insert into archive table r) select /*postgresql: (select count(*) from a), (select count(*) from b)*/
truncate jobs, archive; insert into jobs values (1, 10), (2, 11); with a as (${removal}), b as (${other}),
  r as (${reader}), ${root}; table jobs union all select id, null from archive;
truncate jobs, archive; insert into jobs values (1, 10), (2, 11); with a as (${other}), b as (${removal}),
  r as (${reader}), ${root}; table jobs union all select id, null from archive;

-- The main statement runs last, however much it reads.
-- let writer: update jobs set amount = 7 where id < 4 returning id ; delete from jobs where id in (1, 3) returning id
-- let writer: update jobs set id = id + 10 where id > 1 returning id
-- let main: delete from jobs where id = 1 or not exists (table w) ; update jobs set amount = 9 where exists (table w)
-- let main: update jobs set amount = case when id > 2 then (select count(*) from w) end ; update jobs set amount = 9
-- let main: delete from jobs returning id, case when id > 1 then (select count(*) from w) end
-- let main: insert into archive select count(*) from (table w limit 1) first_row
-- let main: insert into archive select id from jobs where id < 3 or id not in (table w) /*snapshard: for update*/
truncate jobs, archive; insert into jobs select n, 0 from generate_series(1, 4) n; with w as (${writer})
  /*postgresql: , main as (*/ ${main} /*postgresql: ) table w*/; table jobs union all select id, -1 from archive;

-- A query follows those that it reads.
truncate jobs; insert into jobs values (1, 0), (2, 0); with recursive
  a as (update jobs set amount = 1 where (select count(*) from b) > 0), b as (update jobs set amount = 2 where id = 1 returning id)
  select; table jobs;

-- A conflict action that reads a WITH query.
-- let proposed_id: 4 ; 5
truncate jobs; insert into jobs select n, 0 from generate_series(1, 4) n; with w as (delete from jobs where id < 3 returning id)
  insert into jobs values (${proposed_id}, 5) on conflict (id) do update set amount = (select count(*) from w); table jobs;

-- The error of a query is reported even if a subquery whose value is not needed receives it first.
with duplicate as (insert into jobs values (4, 0)), locked as (select id from jobs where id = 3 for update)
  select id from jobs where id = case when amount < 0 then (table locked) end limit (select 1 from locked);

-- Statements of applications: move rows, update or else insert, replace a default, and a parent with its children.
with moved as (delete from jobs returning id) insert into archive table moved returning *;
-- let amount: 1 ; 2
with updated as (update jobs set amount = amount + 1 where id = 1 returning id)
  insert into jobs select 1, ${amount} where not exists (table updated); table jobs;
create table cards (owner int references jobs on delete cascade, id int, is_default bool, primary key (owner, id));
create unique index on cards (owner) where is_default;
with owner as (insert into jobs values (2, 0) returning id) insert into cards select id, 1, true from owner;
with card as (insert into cards values (3, 1, true)) insert into jobs values (3, 0);
with added as (insert into cards values (2, 2, true)) update cards set is_default = false where owner = 2;
with cleared as (update cards set is_default = false where owner = 3 returning owner) insert into cards select owner, 2, true from cleared;
with added as (insert into cards values (2, 3, true)) update cards set is_default = false where owner = 3;
table cards;
with removed as (delete from jobs where id = 2) insert into cards values (2, 4, false);
with removed as (delete from jobs where id = 2) delete from cards where owner = 2 returning *;
