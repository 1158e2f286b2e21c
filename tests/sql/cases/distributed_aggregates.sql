create table t (g int, n int, k int, x numeric, s text, primary key (g, n));
insert into t select g, n, nullif((g * n) % 5, 2), (g * 7 + n * 3) % 11 * 0.25, chr(97 + (g + n) % 4)
  from generate_series(1, 6) g, generate_series(1, 8) n;

-- let calls: count(*), count(k), sum(x), avg(k), min(s), max(x) ; count(distinct k), sum(distinct x) ; count(distinct k), count(*)
-- let calls: string_agg(s, '' order by n desc, g), array_agg(distinct k) ; sum(10 / k) filter (where k <> 0), bool_and(k > 0)
-- let where: true ; g = 2 ; g = 99 ; g in (1, 2) and n > 6
select ${calls} from t where ${where};
-- let keys: g ; k ; n, g ; g % 2, s
select ${keys}, ${calls} from t where ${where} group by ${keys};
select ${keys} from t group by ${keys} having sum(x) > 8 order by ${keys} limit 3;
select distinct ${keys} from t;
select distinct on (${keys}) g, n from t order by ${keys}, x desc, g, n;
select string_agg(s, '') from (select s from t order by x, g desc, n) ordered;
select k, array_agg(n) from (select * from t order by x, g desc, n) ordered group by k;
select * from (select distinct on (k) k, n from t order by k, n desc) s where n < 8 or k = 1;

-- let window: order by g, n ; partition by g order by n desc ; partition by k order by x, g, n
select g, n, row_number() over w, ntile(5) over w, lag(x) over w, lead(x, 2, -1) over w, lag(n, k) over w from t window w as (${window});
-- let peers: ; partition by g ; order by k ; partition by s order by k desc
select g, n, rank() over w, dense_rank() over w, percent_rank() over w, cume_dist() over w, sum(x) over w from t window w as (${peers});
-- let rows: rows 2 preceding ; rows between 20 preceding and 3 following ; rows between current row and unbounded following
-- let rows: rows between 3 preceding and 1 preceding ; rows between 2 following and 1 following ; rows between 1 preceding and 1 following exclude current row
select g, n, sum(x) over w, min(k) over w, count(*) filter (where k > 0) over w, array_agg(n) over w, first_value(n) over w, last_value(n) over w, nth_value(n, 2) over w from t window w as (${window} ${rows});
-- let frame: range 1 preceding ; range between 1 following and 3 following ; range between current row and unbounded following
-- let frame: groups between 1 preceding and 1 following ; groups between 2 preceding and 1 preceding
-- let exclusion: no others ; group ; ties
-- let direction: asc ; desc ; nulls first
select g, n, sum(x) over w, count(*) over w from t window w as (order by k ${direction} ${frame} exclude ${exclusion});
select sum(x) over (order by n rows -1 preceding) from t;
select sum(x) over (order by n range -1 preceding) from t;
select ntile(0) over () from t;
select * from (select g, n, row_number() over (partition by g order by x desc, n) as rank from t) s where rank <= 2 and g > 4;
select k, sum(sum(x)) over (order by k) from t group by k;

-- Outer joins that preserve replicated rows, of which some have no match.
create table labels (k int primary key, name text, weight numeric) distribute by replication;
insert into labels values (0, 'zero', 1.0), (1, 'one', 0.5), (2, 'two', 0.50), (3, null, null), (9, 'nine', 99);
create table notes (g int, n int, body text, primary key (g, n));
insert into notes select g, n, s from t where (g + n) % 3 = 0 and g <> 2;
-- let preserved: labels l ; (values (1, 'one', 0.5), (1, 'one', 0.5), (7, 'seven', 1), (null, 'none', 2)) l (k, name, weight)
-- let matches: t.k = l.k ; t.k = l.k and l.name <> 'one' and t.n > 7 ; t.x > l.weight ; t.x::text = l.weight::text ; t.k = l.k and false
-- let further: ; left join notes o on o.g = t.g and o.n = t.n ; left join notes o on o.g = coalesce(t.g, 1) ; where t.k is null or t.n = 1
-- let grouping: name ; rollup (name, t.s) ; cube (t.g % 2, name) ; grouping sets ((name), (name, t.g))
select name, count(*), count(t.*), sum(x) filter (where t.n > 2), max(weight) = 99, sum(coalesce(t.n, 100)) from ${preserved} left join t on ${matches} ${further} group by ${grouping};
select count(*), count(t.n), min(name), avg(x) from ${preserved} left join t on ${matches} ${further};
select name, count(distinct t.g) from labels l left join t on t.k = l.k group by rollup (name);
select w, (select count(*) - count(t.n) from labels l left join t on t.k = l.k and t.n > w) from generate_series(5, 9) w;
select k, s, count(*), avg(x), cardinality(array_agg(n)), stddev(n) from t where ${where} group by cube (k, s) having k is null or k > 0;
