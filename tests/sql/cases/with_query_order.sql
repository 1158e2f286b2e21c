-- Modifying WITH queries and locking clauses take effect in the order of their first reads.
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
-- PostgreSQL estimates one row for each of these, and so keeps the written join order.
-- let other: insert into jobs values (1, 20) on conflict do nothing returning id ; insert into jobs values (1, 20) returning id
-- let other: update jobs set amount = 30 where id = 1 returning id ; select id from jobs where id = 1 for update
-- let other: select id from jobs order by id limit 1 for update skip locked ; select id from jobs where amount = 10 limit 1 for share
-- let removal: delete from jobs where id = 1 returning id
-- let root: c as (select 1) insert into archive table r ; c as (insert into archive table r) select
truncate jobs, archive; insert into jobs values (1, 10), (2, 11); with a as (${removal}), b as (${other}),
  r as (${reader}), ${root}; table jobs union all select id, null from archive;
truncate jobs, archive; insert into jobs values (1, 10), (2, 11); with b as (${removal}), a as (${other}),
  r as (${reader}), ${root}; table jobs union all select id, null from archive;

-- A locking clause outside a WITH query.
-- let locker: select id from (select id from jobs where id = 1 for update) s join removed using (id)
-- let locker: select (select id from jobs where id = 1 for update) + (select id from removed)
-- let locker: select (select id from removed) + (select id from jobs where id = 1 for update)
-- let locker: select id from jobs where exists (select from removed) for update
-- let locker: select id + (select id from removed) from jobs for update
-- let locker: select id + (select id from removed) from (select id from jobs where id = 1 for update) s
-- let locker: select id from jobs join removed using (id) for update of jobs
truncate jobs; insert into jobs values (1, 10), (2, 11); with removed as (${removal}) ${locker};

-- A locking query between two modifications, and before an update of the key.
truncate jobs; insert into jobs values (1, 10), (2, 11); with removed as (${removal}),
  locked as (select id from jobs where id = 1 for update), updated as (update jobs set amount = 0 where id = 2 returning id)
table updated union all table locked union all table removed;
truncate jobs; insert into jobs values (1, 10), (2, 11); with locked as (select id from jobs for update),
  moved as (update jobs set id = id + 10 returning id) table locked union all table moved;
-- let middle: table locked ; select id from (select id from jobs where id = 2 for update) s
truncate jobs; insert into jobs values (1, 10), (2, 11); with earlier as (${removal}), locked as (select id from jobs for update),
  later as (delete from jobs where id = 2 returning id) table earlier union all ${middle} union all table later;

-- Reads that the statement can skip at run time. A query that is never read follows the statement.
-- let test: amount < 0 ; amount > 0
-- let guarded: select coalesce(case when taken then (select id from a) end, 5) + (select id from b) from flag
-- let guarded: select case when taken then (select id from a) else (select id from b) end from flag
-- let guarded: select (select id from b) from flag where taken or exists (select from a)
-- let guarded: select (select id from a) from flag where taken union all select id from b
-- let guarded: select 7 from flag where case when taken then exists (select from a) end union all select id from b
-- let guarded: select case when taken then (select count(*) from a left join b using (id)) end from flag
-- let guarded: select (select id from jobs where id = case when taken then (select id from a) else 2 end) from flag union all table b
truncate jobs, archive; insert into jobs values (1, 10), (2, 11); with flag as (select ${test} taken from jobs where id = 2),
  a as (${removal}), b as (${other}), r as (${guarded}), ${root}; table jobs union all select id, null from archive;
truncate jobs, archive; insert into jobs values (1, 10), (2, 11); with flag as (select ${test} taken from jobs where id = 2),
  b as (${removal}), a as (${other}), r as (${guarded}), ${root}; table jobs union all select id, null from archive;
-- let writer: update jobs set amount = case when amount < 0 then (select id from a) else 5 end where id = 1
-- let writer: update jobs set amount = case when amount > 0 then (select id from a) else 5 end where id = 1
-- let writer: insert into jobs select 1, coalesce(amount, (select id from a)) from jobs where id = 2 on conflict do nothing
truncate jobs; insert into jobs values (1, 10), (2, 11); with a as (${removal}) ${writer}; table jobs;

-- A locking clause omits the rows that an earlier query has updated.
truncate jobs; insert into jobs values (1, 10), (2, 11); with removed as (update jobs set amount = 0 where id = 1 returning id) ${locker};
truncate jobs; insert into jobs values (1, 10), (2, 11); with earlier as (update jobs set amount = 0 where id = 1 returning id),
  locked as (select id from jobs for update), later as (update jobs set amount = 0 where id = 2 returning id)
table earlier union all ${middle} union all table later;
