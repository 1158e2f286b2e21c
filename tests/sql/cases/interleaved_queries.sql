-- A WITH query writes or locks only as many rows as are read, between the rows of its reader.
create table jobs (id int primary key, code int unique, amount int);
create table archive (id int);

-- let writer: update jobs set amount = 7 returning id ; delete from jobs where id in (1, 2, 3) returning id
-- let writer: update jobs set id = id + 10, code = code + 10 returning id ; select id from jobs for update
-- let reader: delete from jobs where id = 1 or not exists (table w)
-- let reader: update jobs set amount = 9 where exists (table w) returning id
-- let reader: update jobs set amount = case when id > 2 then (select count(*) from w) end
-- let reader: update jobs set amount = 9 returning id, (select count(*) from w)
-- let reader: delete from jobs returning id, case when id > 1 then (select count(*) from w) end
-- let reader: select id, case when id > 2 then (select count(*) from w) end from jobs for update
-- let reader: select id from jobs where id < 3 or id not in (table w) for update
-- let reader: , last as (update jobs set amount = 9) select count(*) from (table w limit 2) first_rows
-- let reader: , last as (update jobs set amount = 9) select id from w where not exists (table w)
-- let reader: , copied as (insert into archive table w returning id) delete from jobs where exists (table copied)
truncate jobs; insert into jobs select n, n, 0 from generate_series(1, 4) n; with w as (${writer})
  ${reader};
truncate jobs; insert into jobs select n, n, 0 from generate_series(1, 4) n; with w as (${writer})
  ${reader}; table jobs;

-- These rows have row IDs, and the primary key is a global index.
drop table jobs;
create table jobs (id int primary key, code int unique, amount int) distribute by hash (code);
truncate jobs; insert into jobs select n, n, 0 from generate_series(1, 4) n; with w as (${writer})
  ${reader};
truncate jobs; insert into jobs select n, n, 0 from generate_series(1, 4) n; with w as (${writer})
  ${reader}; table jobs;

-- The LIMIT exceeds one batch.
truncate jobs; insert into jobs select n, n, 0 from generate_series(1, 4000) n;
with w as (delete from jobs where id % 3 > 0 returning id), last as (update jobs set amount = 9)
select count(*) from (table w limit 1500) first_rows;
select count(*), sum(id) from jobs;

-- An operand that AND skips does not start its query, and one that it reaches does so even without an input row.
-- let first: not exists (table deleted) ; exists (table deleted) ; exists (table archive)
-- let query: select ; select where ; select id from jobs where ; select id from archive where ; delete from archive where
truncate jobs, archive; insert into jobs select n, n, 0 from generate_series(1, 4) n; with
  inserted as (insert into jobs values (3, 9, 9) on conflict do nothing returning id), deleted as (delete from jobs returning id)
  ${query} ${first} and exists (table inserted); table jobs;
-- let key: (select max(id) from inserted) ; any (array(table inserted))
truncate jobs; insert into jobs select n, n, 0 from generate_series(1, 4) n; with
  inserted as (insert into jobs values (3, 9, 9) on conflict do nothing returning id), deleted as (delete from jobs returning id)
  select from jobs where not exists (table deleted) and id = ${key}; table jobs;

-- DO UPDATE reads its query only after a conflict.
create table totals (id int primary key, total bigint);
-- let proposed_id: 1 ; 2
truncate jobs, totals; insert into jobs values (1, 1, 0), (2, 2, 0); insert into totals values (1, 0); with
  deleted as (delete from jobs returning id), updated as (update jobs set amount = 9 returning id),
  upserted as (insert into totals values (${proposed_id}, 0) on conflict (id) do update set total = (select count(*) from deleted))
  select (select count(*) from updated) from archive; table jobs;

-- Its condition precedes its assignments, and the query can change the conflicting row.
truncate jobs, totals; insert into jobs values (1, 1, 0); insert into totals values (1, 0); with
  deleted as (delete from jobs returning id), updated as (update jobs set amount = 9 returning id)
  insert into totals values (1, 0) on conflict (id) do update set total = (select count(*) + 5 from deleted)
  where (select count(*) from updated) > 0 returning *;
truncate jobs; insert into jobs values (1, 1, 0), (3, 3, 0); with w as (${writer})
  insert into jobs values (${proposed_id}, 2, 5) on conflict (id) do update set amount = (select count(*) from w); table jobs;

-- An unread modification is interleaved with a query that the statement has skipped.
truncate jobs; insert into jobs select n, n, 0 from generate_series(1, 4) n; with w as (${writer}),
  unread as (delete from jobs where id <= 2 or (select count(*) from w) > 9 returning id, (select count(*) from w))
  select (select count(*) from w) from archive; table jobs;

-- Rows are interleaved beside ON UPDATE CASCADE, and take their keys in key order.
drop table jobs;
create table jobs (id int primary key, code int unique, amount int);
create table steps (id int primary key, job_id int references jobs on update cascade on delete set null);
-- let step: + 10 ; + 1 ; - 1
truncate jobs, steps; insert into jobs select n, n, 0 from generate_series(1, 4) n; insert into steps select id, id from jobs; with
  w as (update jobs set id = id ${step} returning id) ${reader}; table steps union all select -id, amount from jobs;
truncate jobs, steps; insert into jobs select n, n, 0 from generate_series(1, 4) n; insert into steps select id, id from jobs; with
  w as (update jobs set amount = 7 where id <> 3 returning id)
  update jobs set id = id ${step} where exists (table w); table steps;
