-- An uncorrelated subquery raises its error only if a row needs its value.
CREATE TABLE t (id int PRIMARY KEY, n int);
CREATE TABLE empty_table (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 0), (2, 1);
SELECT (SELECT n FROM t) FROM empty_table;
SELECT (SELECT n FROM t) FROM t;
SELECT (SELECT n FROM t) FROM t WHERE n < 0;
SELECT id FROM empty_table WHERE n = (SELECT n FROM t);
SELECT id FROM t WHERE n = (SELECT n FROM t);
SELECT id FROM t WHERE id = (SELECT n FROM t);
SELECT id FROM t WHERE n >= 0 OR n = (SELECT n FROM t) ORDER BY id;
SELECT sum(n + (SELECT max(1 / n) FROM t)) FROM empty_table;
SELECT sum(n + (SELECT max(1 / n) FROM t)) FROM t;
SELECT id FROM t LIMIT (SELECT n FROM t);
UPDATE t SET n = (SELECT n FROM t) WHERE id = 3;
UPDATE t SET n = (SELECT n FROM t) WHERE id = 2;
DELETE FROM t WHERE id = (SELECT n FROM t);
INSERT INTO t VALUES (3, (SELECT n FROM t));
INSERT INTO t VALUES (3, 3) ON CONFLICT (id) DO UPDATE SET n = (SELECT n FROM t);
INSERT INTO t VALUES (3, 3) ON CONFLICT (id) DO UPDATE SET n = (SELECT n FROM t);
SELECT * FROM t ORDER BY id;

-- A conditional key of a look-up or a join runs its subquery only if a row takes that branch.
create table keyed (id int primary key, amount int);
insert into keyed select g, g from generate_series(1, 30) g;
create sequence key_numbers;
-- let conditional_key: case when o.amount < 0 then (select nextval('key_numbers')) else o.id end
-- let conditional_key: case o.amount when 3 then (select nextval('key_numbers')) else o.id end
-- let conditional_key: coalesce(o.amount, (select nextval('key_numbers'))) + 1
-- let key_join: join ; left join ; full join
-- let key_column: id ; amount
select setval('key_numbers', 1); select count(i.id) from (table keyed order by id limit 4) o ${key_join} keyed i on i.${key_column} = ${conditional_key}; select nextval('key_numbers');
select setval('key_numbers', 1); select o.id, i.id from keyed o ${key_join} keyed i on i.${key_column} = ${conditional_key};
select setval('key_numbers', 1); select (select i.id from keyed i where i.${key_column} = ${conditional_key}) from keyed o; select nextval('key_numbers');
select setval('key_numbers', 1); update keyed i set amount = i.amount from keyed o where o.id = 3 and i.id = ${conditional_key}; select nextval('key_numbers');
-- expect: 0A000
select from keyed o full join keyed i on i.id = o.id and i.amount < ${conditional_key};
