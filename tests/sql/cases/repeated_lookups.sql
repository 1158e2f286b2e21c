-- A subplan that groups or sorts rows is reused for outer rows with the same values.
create table payments (id int primary key, k int, n numeric, f float8, t text);
create table entries (k int, id int, day int, amount numeric, primary key (k, id));
create index on entries (day);
insert into payments select g, nullif(g % 7, 6), (array[1.0, 1.00, 2, 1, null])[g % 5 + 1],
  (array['0', '-0', 'NaN'])[g % 3 + 1]::float8, repeat('x', g % 4 * 2000) from generate_series(1, 200) g;
insert into entries select g % 5, g, nullif(g % 6, 5), nullif(g % 4, 3) from generate_series(1, 300) g;

-- let key: k ; day
-- let test: exists ; not exists
select id from payments p where ${test} (
  select from (select ${key} as k, sum(amount) as total from entries group by 1) t where t.k = p.k and t.total > 45);
select id from payments p where ${test} (
  select from (select ${key} as k, amount from entries group by 1, 2) t where t.k = p.k and t.amount >= p.n);
select id, k in (select max(amount) from entries e where e.${key} = p.k group by id % 4) from payments p;
select id, k not in (select max(amount) from entries e where e.${key} = p.k group by id % 4) from payments p;
select p.id, v.id from payments p left join (
  select distinct on (${key}) ${key} as k, id from entries order by ${key}, amount desc, id) v on v.k = p.k where p.id % 2 = 0;
select p.id, v.* from payments p left join lateral (
  select amount, count(*), rank() over (order by amount) from entries e where e.${key} = p.k group by 1) v on true;
select p.id, v.* from payments p, lateral (
  select id from entries e where e.${key} = p.k order by amount, id limit p.id % 3) v order by 1, 2 limit 50;

-- Equal values that differ in their text, and keys that are too large to keep.
select id, (select (p.n * count(*))::text from entries e where e.${key} = p.n) from payments p;
select id, (select p.f::text || count(*) from entries e where e.${key} = p.k) from payments p;
select id, (select length(p.t) + count(*) from entries e where e.${key} = p.k) from payments p;

-- A result that is too large to keep, and more results than fit.
select p.id, count(*), sum(length(v.t)) from payments p, lateral (
  select repeat(id::text, 20000) as t from entries e where e.${key} = p.k group by id) v where p.id < 30 group by 1;
select p.id, sum(length(v.t)) from payments p, lateral (
  select repeat(count(*)::text, 100000) as t from entries e where e.${key} = p.k and id > p.id % 9) v group by 1;

-- The inner loop reads a column of the outer one, or the working table.
select id, (select sum((select count(*) + p.id from entries e where e.${key} = q.k)) from payments q where q.id < p.id)
  from payments p where id < 40;
with recursive steps (depth, k) as (
  select 0, k from payments where id < 30
  union all
  select depth + 1, (select count(*) + depth from entries e where e.${key} = steps.k)::int % 5 from steps where depth < 4)
select * from steps;

-- An error, a volatile call, and writes of the same statement.
select id, (select id from entries e where e.${key} = p.k and p.id > 100 group by id) from payments p;
select count(distinct (select max(random()) from entries e where e.${key} = p.k)) from payments p;
update entries p set amount = (select sum(amount) from entries e where e.${key} = p.${key}) returning id, amount;
