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
