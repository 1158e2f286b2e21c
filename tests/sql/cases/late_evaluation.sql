-- An expression that can fail is not evaluated for the rows that the query excludes first.
create table orders (id int primary key, amount int, quantity int, kind text, payee text);
create table settlements (id int primary key, code int unique, plain int);
insert into orders values (1, 10, 2, 'number', '1'), (2, 0, 0, 'iban', 'DE89'), (3, null, 1, null, '');
insert into settlements values (1, 1, 1), (3, 3, 3), (5, 5, 5);
create view prices as select *, amount / quantity price, coalesce(amount, 7) + 1 padded from orders;
create view doubled as select id, quantity, price * 2 price, padded from prices;

-- let source: prices ; doubled ; (table prices)
select price, padded from ${source} p join settlements using (id) order by price limit 5;
select id, price, padded from settlements left join ${source} p using (id);
select id, padded from settlements full join ${source} p using (id);
select price, count(*), sum(price) from ${source} p join settlements using (id) group by price;
select sum(case when quantity > 0 then price end), sum(price) filter (where quantity > 0) from ${source} p;
select case when quantity > 0 then price end from ${source} p;
select price from ${source} p where exists (select from settlements s where s.id = p.id);
select (select count(*) from settlements s where s.id < padded) from ${source} p where exists (select from settlements s where s.id < padded);
select later, last from ${source} p, lateral (select padded + 1 later) l left join lateral (select later * 2 last where later > 2) m on true;
select price from ${source} p;

-- let key: id ; code ; plain
select id, (select s.id from settlements s where kind = 'number' and s.${key} = payee::int) from orders;
select id, (select count(*) from settlements s join settlements t using (plain) where s.${key} >= payee::int and kind = 'number') from orders;
select o.id, s.id from orders o left join lateral (select id from settlements where kind = 'number' and ${key} = any(array[payee::int]) limit 1) s on true;
with p as (table prices) select price from p join settlements using (id);

-- A column that is computed from a large value fails only for the rows that pass the join.
create table documents (id int primary key, body jsonb, line text, parts text[]);
create table requests (code int);
insert into documents values (1, '{"amount": 5}', 'a,5', '{5}'), (2, '{"amount": "x"}', 'a,x', '{x}'), (3, '{}', null, '{}');
insert into requests values (2), (4), (9);
create view parsed as select id, (body->>'amount')::numeric as from_json, split_part(line, ',', 2)::int as from_text,
  parts[1]::float8 as from_array from documents;
-- let amount: from_json ; from_text ; from_array ; from_json + from_text
-- let source: parsed join requests on code = id + 1 ; requests left join parsed on code = id + 1
-- let source: parsed join requests on code = id ; (select * from parsed, requests) pairs where code = id + 1
select ${amount} from ${source};
select sum(${amount}) from ${source};
select ${amount}, count(*) from ${source} group by 1 order by 1;
select case when id <> 2 then ${amount} end from parsed full join requests on code = id + 1;
select "(rethrow error)"(array[1]);
