-- UNION fails only if it compares two fields of different types.
create table amounts (id int primary key, whole int, exact numeric);
insert into amounts values (1, 1, 1.0), (2, null, 2.5);

-- let left: (1, 2) ; (2, 2) ; (id, whole) from amounts ; (id + 5, whole) from amounts
-- let right: (1, 2.0) ; (3, 2.0) ; (id, exact) from amounts ; (1, true) ; (1, (select exact from amounts where id = 1))
select row(1) union select row(1.0);
select row(0) union select row(date '2000-01-01');
select row('a'::text) union select row('a'::bytea);
select row(1) where false union select row(1.0);
select row(1) union all select row(1.0);
select ${left} union select ${right} order by 1;
select 1, (1, 1) union select 2, (2, 1.0) union select 3, (2, 1.00) order by 1 desc;
select 1, row(1), 1 union select 1, row(1.0), 2;
select (1, 2) union select (2, 2.0) union select (2, 3);
select count(*) from (select (id, whole) from amounts union select (id, exact) from amounts) pairs;
create view pairs as select count(*) from (select (1, 2) union select (2, 2.0) union select (1, 2)) pairs;
table pairs;

-- The record columns of subqueries.
-- let operation: union ; intersect ; except
select r from (select (id, whole) r from amounts) a ${operation} select r from (select (1, 1) r) b order by 1;
select r from amounts left join (select row(1) r) a on false union select r from amounts left join (select row(1.0) r) b on id = 1;
select r from amounts left join (select (1, 1) r) a on false union select (null::int, 1.0);

-- Each construct that compares records checks their field types, wherever the records come from.
-- let other: row(1, 0) ; row(1, date '2000-01-01') ; row(1, 0.0) ; row(2, 0.0) ; row(1, null::date) ; row(1, 0, 0) ; row(2, 0, 0)
-- let query: select r from a union select r from b ; select r from a intersect select r from b ; select r from a except all select r from b
-- let query: select coalesce(r) from a union select case when r is not distinct from r then r end from b
-- let query: select a.r = b.r from a, b ; select a.r < b.r from a, b ; select a.r is distinct from b.r from a, b
-- let query: select * from a join b using (r) ; select * from a where r in (select r from b) ; select r not in (select r from b) from a
-- let query: select a.r = any (array[b.r]) from a, b ; select array[a.r] = array[b.r] from a, b ; select greatest(a.r, b.r) from a, b
-- let query: select a = b from a, b ; select nullif(a.r, b.r) from a, b ; select array_position(array[a.r], b.r) from a, b
-- let query: select array[a.r] @> array[b.r] from a, b ; select distinct r from c ; select distinct on (r) r from c order by r desc
-- let query: select r from c order by r ; select count(*) from c group by r ; select count(*) from c group by rollup (r)
-- let query: select count(distinct r) from c ; select count(*) over (partition by r) from c ; select array_agg(1 order by r) from c
with a as (select row(id, 0) r from amounts where id = 1), b as (select ${other} r from amounts where id = 2),
  c as (table a union all table b) ${query};
create view common_rows as select count(*) from (select r from (select row(0) r) a intersect select r from (select row(0.0) r) b) c;
table common_rows;
select row(case when whole <> 1 then (select 1 / (a.whole - 1)) end, whole) from amounts a union select row(id, exact) from amounts;

-- A recursive UNION compares the records whose hashes are equal.
WITH RECURSIVE t (r) AS (SELECT ROW(0) UNION SELECT ROW(date '2000-01-01') FROM t) SELECT r::text FROM t;
WITH RECURSIVE t (r) AS (SELECT ROW(NULL::int) UNION SELECT ROW(NULL::date) FROM t) SELECT r::text FROM t;
WITH RECURSIVE t (r) AS (SELECT ROW(1) UNION SELECT ROW('a'::text) FROM t) SELECT r::text FROM t;
WITH RECURSIVE t (r) AS (SELECT ROW(1) UNION SELECT ROW(1) FROM t) SELECT r::text FROM t;
