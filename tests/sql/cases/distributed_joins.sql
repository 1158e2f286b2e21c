create table l (id int primary key, k int, v text);
create table r (id int8, n int, k int, primary key (id, n));
create table e (id int, k int);
insert into l values (1, 1, 'a'), (2, 1, 'b'), (3, 2, null), (4, null, 'a'), (5, 7, 'c'), (6, 3, 'b'), (9, 9, 'z');
insert into r values (1, 1, 1), (1, 2, 2), (2, 1, null), (3, 1, 3), (3, 2, 3), (7, 1, 1), (8, 1, 5), (9, 1, 9);

-- let kind: join ; left join ; right join ; full join
-- let on: l.id = r.id ; l.k = r.id ; l.id = r.k ; l.k = r.k ; l.id = r.id and l.k < r.k ; l.id = r.id and r.n = 2
-- let on: l.id = r.id and l.v = 'a' ; l.id + 1 = r.id * 2 ; l.id = r.id and l.id = 3
-- let where: true ; l.id = 1 ; r.id = 3 ; l.id is null ; r.n is null or l.k > 1
select * from l ${kind} r on ${on} where ${where};
select r.id, count(*), count(l.id) from l ${kind} r on ${on} group by r.id;
select l.id, r.n from l ${kind} r on ${on} order by l.id, r.id, r.n limit 4;
select * from l ${kind} e on l.id = e.id;
select * from l ${kind} (values (1), (1), (20)) v (id) using (id);
select * from (select * from l where id = 1) l ${kind} (select * from r where id = 3) r on l.k < r.k and l.k + 2 = r.k;
select * from (select * from l where id in (1, 2)) l ${kind} (select * from r where id in (2, 3)) r on l.id = r.id;
select * from l ${kind} (select id, sum(k), 1 as one from r group by id) r using (id);
select * from l ${kind} (select * from r order by id, n limit 3) r on l.id = r.id;
select * from (select count(*) as id from l where id = 1) l ${kind} r on l.id = r.id;
select * from l ${kind} r on l.id = r.id ${kind} l as m on m.id = r.id;
select * from l ${kind} (r join l as m on m.k = r.k) on l.id = m.id;
select l.id, r.id, r.n from l left join r on l.k > r.k;
select count(*) from l, r, l as m where l.id <> m.id;

-- let correlation: r.id = l.id ; r.id = l.k ; r.k = l.id ; r.k = l.k ; r.k > l.k ; r.id = l.id and r.k <> l.k ; l.id > 4
-- let outer: true ; l.id = 1 ; l.id in (2, 3, 4)
select * from l where ${outer} and exists (select from r where ${correlation});
select * from l where ${outer} and not exists (select from r where ${correlation});
select * from l where ${outer} and (k = 7 or k in (select n from r where ${correlation}));
select id, k not in (select r.k from r where ${correlation}) from l where ${outer};
select id, (select sum(n) from r where ${correlation}), (select count(*) from r where ${correlation}) from l where ${outer};
select id, array(select n from r where ${correlation} order by id desc, n) from l where ${outer};
select * from l left join lateral (select * from r where ${correlation} order by n desc, id limit 1) x on true where ${outer};
select id, (select n from r where ${correlation}) from l;

-- let set: select k from r ; select k from r where k is not null ; select id from r ; select k from e ; select max(k) from r
select id, k in (${set}), k not in (${set}), k > all (${set}), k < any (${set}) from l;
select * from l where id in (${set});
select * from l where 3 in (${set});
select id, (id, k) in (select id, k from r), (id, k) not in (select n, k from r) from l;
select id, case when id = 2 then (select k from r where r.id = l.id) end from l;
select id, coalesce(id, (select k from r where r.id = l.id)) from l;
select case when false then (select k from r) else 1 end, coalesce((select 1), (select k from r));
select * from l where exists (select from r where r.id = l.id and exists (select from l as m where m.id = r.k and m.k = l.k));
select (select (select l.id + r.n + m.id from l as m where m.id = r.k) from r where r.id = l.id order by n limit 1) from l;
select k, (select count(*) from r where r.k = l.k) from l group by k having count(*) >= (select min(n) from r where r.id = l.k);
select * from l, lateral (values (l.id), ((select max(n) from r where r.id = l.id))) v;
select * from l left join r on r.id = l.id and r.n = (select max(n) from r where r.id = l.id);
select id, (with c as materialized (select * from r where r.id = l.id) select count(*) from c, c as d) from l;
select l.id, g from l, generate_series(1, l.k) g where g > 2;

-- let operation: union ; union all ; intersect ; intersect all ; except ; except all
select k from l ${operation} select k from r;
select id from l ${operation} select id from r order by 1 desc limit 5;
select * from (select id, k from l ${operation} select id, k from r) s where id = 1;
select count(*) from (select id from r ${operation} values (1), (1), (3)) s;
with recursive c as (select id, k, 1 as depth from l where id = 6 union all select l.id, l.k, depth + 1 from l join c on l.id = c.k where depth < 6) select * from c;
with recursive c (id) as (select 1::int8 union select r.id from c join r on r.k = c.id) select * from c;
with recursive c (n) as (select 1 union all select n + 1 from c) select * from c limit 3;
with c as (select * from r where n = 1) select * from c join c as d on c.k = d.id;
select * from l ${kind} r on (l.k = r.k and l.id = 1) or (r.n = 2 and l.k = r.k) or (l.k = r.k and l.v is null);
select * from l, r where l.k = r.k or (l.k = r.k and r.n = 2);

-- NOT IN with lists that are small enough to be sent to the groups, and with others.
create table members (id int primary key, code bigint, label text);
insert into members select g, nullif(g % 90, 7), 'm' || g % 40 from generate_series(1, 700) g;
-- let list: select id from members where id % 3 = 0 ; select code from members ; select id from members where false ; select 2.0
-- let list: select g from generate_series(50, 30000) g ; select nullif(g, 29000) from generate_series(50, 30000) g
select count(*), sum(id) from members where code not in (${list});
select id from members where id < 9 and id not in (${list}) and label not in (select 'm' || code from members where code < 3);
select count(*) from members where id not in (${list}) or code = 1;
select count(*) from members m where id not in (select code from members where label = m.label and code is not null);
select count(*) from members where id not in (select code from members where code not in (${list}));
-- parameters: [20000, 3]
select count(*) from members where id + $2 not in (select g from generate_series(100, $1::int) g);
