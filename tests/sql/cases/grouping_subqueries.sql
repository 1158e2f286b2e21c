-- GROUPING() matches a subquery of GROUP BY.
create table payments (id int primary key, amount int);
insert into payments values (1, 5), (2, 5), (3, 7);

-- let key: (select payments.id) ; (select payments.amount) ; (select payments.amount) + 1 ; id in (select 1)
select count(*), grouping(${key}) from payments group by ${key};
select count(*), grouping(${key}, ${key}) from payments group by rollup (${key}, id in (select 1));
select (select payments.amount), count(*) from payments group by cube (1) having grouping((select payments.amount)) = 0;
