-- A key denotes the first equal output, and shares its type and its NULL in a grouping set.
create table payments (id int primary key, amount int, label text, created timestamp);
insert into payments values (1, 10, 'a', '2024-01-01'), (2, 20, 'b', '2024-01-01');

-- let output: $1 ; $1::text ; 'day'::text
-- let key: $1 ; $1::text ; 1 ; 'day'::text
-- let clause: ; having $1 <> 'a' ; order by $1 ; order by $1::text desc, 2 ; order by $1 || 'a', 1
-- parameters: ["day"]
-- unordered
select ${output}, count(*) from payments group by rollup (${key}) ${clause} limit length($1);
-- parameters: ["day"]
select ${output}, count(*) from payments where label <> $1 group by rollup (${key});
-- parameters: ["day"]
select $1, date_trunc($1, created), count(*) from payments group by rollup (${key}, 2);
-- let window: partition by $1 ; partition by $1::text ; order by $1 ; order by 'day'::text ; partition by $1 || 'a'
-- parameters: ["day"]
select ${output}, sum(sum(amount)) over (${window}) from payments group by rollup (${key}) limit length($1);
-- parameters: ["day"]
select sum(sum(amount)) over w from payments group by rollup ($1) window w as (${window});
-- parameters: ["2024-03-01"]
select $1::date, sum(sum(amount)) over (order by $1::date range interval '1 day' preceding) from payments group by rollup (1);

-- Equal window calls are one expression.
select distinct sum(amount) over (partition by label) from payments order by sum(amount) over (partition by label);
select distinct on (rank() over (order by id)) id from payments order by rank() over (order by id);
select count(*) over (), count(*) over () from payments order by count;
select count(*) over (), count(*) over (order by id) from payments order by count;
select rank() over (order by id), rank() over (order by id) in (select 2), generate_series(1, rank() over (order by id)) from payments;

create domain positive as int check (value > 0);
create domain price as numeric(5, 2) check (value > 0);
create domain plain_price as numeric(5, 2);
-- let domain: positive ; price ; plain_price
deallocate all; prepare grouped as select amount + $1::${domain}, count(*) from payments group by amount + $1::${domain}; execute grouped(2);
