create table keyed (a int, b int, c text, d numeric, primary key (a, b));
create table heap (a int, b int, c text, d numeric);
create table by_text (a int, b int, c text, d numeric, primary key (a, b)) distribute by hash (c);
create index on keyed (d desc, c);
create index on keyed (lower(c));
create unique index on keyed (b, a) where d > 1;
create index on heap (a nulls first, b desc);
create index on heap (c) where b is not null;
insert into keyed select a, b, (array['x', 'Y', null, ''])[1 + (a + b) % 4], nullif((a * b) % 5, 3) * 0.5
  from generate_series(-2, 6) a, generate_series(1, 4) b;
insert into heap select * from keyed union all values (null, 1, 'x', 1), (1, null, 'x', null), (1, 1, 'x', 0.50);
insert into by_text select * from keyed;

-- let table: keyed ; heap ; by_text
-- let condition: a = 1 ; a = 1::int8 ; a = 1.0 ; a = 1.5 ; a = 4294967297 ; a = null ; 2::float8 = a ; a = 'NaN'::numeric
-- let condition: a > 4.5 ; a <= -1.5 ; a < 1e30 and a > 5 ; a between 2 and 1 ; a >= 2 and a < 4 and a < 3
-- let condition: a = 1 and b = 2 ; a = 1 and b > 2 ; a = 1 and b <= 2 ; a = 1 and b < null ; a = 1 and a = 2
-- let condition: a in (1, 1, 3, null) ; a in (1, 2.0, 2.5) ; a in (1, 3) and b in (2, 4) ; a in (3, 1) and b >= 3
-- let condition: a = 1 and b = any('{}') ; a = any(null) ; a = 1 or a = 5 ; (a = 1 and b = 1) or (a = 2 and b = 3)
-- let condition: (a, b) > (5, 2) ; (a, b) <= (-1, 2) ; (a, b) > (5, null) ; (a, b) = (2, 2) ; (b, a) > (4, 4)
-- let condition: a > 5 or (a = 5 and b > 2) ; (a, b) in ((1, 1), (2, 2)) ; a is null ; a not in (1, 2, 3, 4, 5)
-- let condition: d = 0.5 ; d = 1 and c = 'x' ; d > 1 ; d < 1 ; d >= 1 and d <= 1.5 ; d = 0 and c < 'x' ; (d, c) < (0.5, 'x')
-- let condition: lower(c) = 'y' ; c = 'x' and b = 1 ; c = 'x' and b is not null ; c in ('x', '') ; d > 1 and b = 2 and a = 2
-- let condition: a = 1 or d = 0.5 ; d = 1 or c = 'x' or a = 2 ; (a = 1 and b = 1) or lower(c) = 'y' ; c like 'x%' and b = 1 ; lower(c) like 'y_' ; lower(c) like 'y'
select * from ${table} where ${condition};

-- let order: a, b ; a desc, b desc ; a, b desc ; a nulls first, b desc ; a desc nulls last, b ; d desc, c, a, b ; d, c desc, a desc, b desc
-- let limit: limit 3 ; limit 2 offset 5 ; offset 30 ; limit 0 ; limit null
select a, b from ${table} order by ${order} ${limit};
select a, b from ${table} where a in (1, 4, 2) order by ${order} limit 6;
select b from ${table} where a = 2 order by ${order} limit 2;
select a from ${table} order by a desc fetch first 2 rows with ties;
select a from ${table} order by a offset 3 fetch first 2 rows with ties;
select * from keyed limit -1;
select * from keyed order by c offset -1;

-- let extreme: min(a), max(a) ; max(d), min(a), count(*) ; min(a) ; max(a) ; max(b) ; min(d) ; max(d)
select ${extreme} from ${table};
select ${extreme} from ${table} where a = 1;
select ${extreme} from ${table} where a = 100;

-- parameters: [1, 2]
select * from ${table} where a = $1 and b = $2;
-- parameters: ["{1,5,null,5}"]
select *, $1::int[] from ${table} where a = any($1);
-- parameters: ["{1,5,7}"]
select count(*) from ${table} where a = any($1);
-- parameters: ["{1.0,1.5}"]
select * from ${table} where a = any($1::numeric[]);
-- parameters: [null]
select count(*) from ${table} where a = $1;
-- parameters: [5, 3, 4]
select a, b from ${table} where (a, b) > ($1, $2) order by a, b limit $3;
select * from ${table} where a = (select max(b) from keyed) and b = current_setting('extra_float_digits')::int;

-- Equal values that are spelled differently reach the same group.
create table amounts (k numeric primary key);
create table codes (k char(4) primary key);
create table spans (k interval primary key);
create table ratios (k float8 primary key);
insert into amounts values (1.5), (2), (0);
insert into codes values ('ab'), ('c');
insert into spans values ('1 day'), ('1 month');
insert into ratios values (0), ('NaN'), (0.5);
select * from amounts where k in (1.500, 2::int8, -0.0);
select * from codes where k = 'ab      ';
select * from spans where k in ('24 hours', '30 days');
select * from ratios where k in ('-0', 'NaN', 0.5::real);
insert into amounts values (1.50);
insert into codes values ('c ');
insert into spans values ('24 hours');
insert into ratios values ('-0');
update amounts set k = 2.00 where k = 2 returning k;
select * from amounts;

-- Subqueries through an index that every group has.
-- let match: k.d = h.d ; k.d = h.d or k.a = h.b
select *, (select count(*) + h.a from keyed k where ${match}), exists (select from keyed k where ${match} and k.a > 5) from heap h;
select *, case when a > 3 then (select a from keyed k where ${match} order by b desc, a limit 1 offset 1) end from heap h;
select *, (select k.a from keyed k where k.d = h.d and k.b = 4 and k.a > 3) from heap h;
select *, (select k.a from keyed k where k.d = h.d) from heap h;
select h.a, h.b, x.* from heap h, lateral (select a, b from keyed k where ${match} order by a desc, b limit 2) x;
update keyed set b = b + 10 where a = 1 or d = 0.5 returning *;
create table words (w varchar primary key);
insert into words values ('a'), ('a%'), ('aé'), ('aéz'), ('aê'), ('b'), ('é'), ('éa'), ('a~'), ('');
-- let pattern: a% ; aé% ; é% ; a\%% ; a_ ; % ; a~% ; a
select * from words where w like '${pattern}';

-- An array parameter of another number type supplies integer keys.
create table rounded_keys (id int primary key, code bigint unique);
insert into rounded_keys select g, g from generate_series(-3, 9) g;
-- let rounded_test: id = any($1::numeric[]) ; id = any($1::float8[]) ; code = any($1::numeric[]) ; id = any($1::float4[])
-- parameters: ["{1,1.2,2.5,7.0,7,-3,NaN,Infinity,1e30,NULL}"]
select * from rounded_keys where ${rounded_test};
-- parameters: ["{}"]
select * from rounded_keys where ${rounded_test};
-- parameters: [null]
select * from rounded_keys where ${rounded_test};
select * from rounded_keys where id = any('{}'::numeric[]) or id = any(null::numeric[]);

-- Under a LIMIT, UNION ALL returns the rows of its first operand first.
-- let preferred: 1 ; 2 ; 3 ; 4 ; 5 ; 6 ; 99
select id from rounded_keys where id + 0 = ${preferred} union all select id from rounded_keys where id + 0 = 7 union all select 0 from rounded_keys limit 1;
select n + 1 from (select id n from rounded_keys where id + 0 = ${preferred} union all select 0 from rounded_keys) u where n >= 0 limit 2;
