-- The columns of a view have the collations that PostgreSQL derives from its query.
create table t (id int primary key, plain text, c text collate "C", v varchar(5) collate "C", n name, list text[] collate "C");
create table u (id int primary key, c text, v varchar, plain text collate "POSIX");
create view collations as
  select attnum, collname from pg_attribute a join pg_class r on r.oid = attrelid left join pg_collation c on c.oid = attcollation
  where relname = 'probe' and pg_table_is_visible(r.oid);

-- let value: plain ; c ; n ; list ; id ; 'a' ; null ; lower(c) ; plain || c ; length(c)::text ; c::varchar(2) ; n::text ; plain::name
-- let value: 'a'::name ; current_user::text ; 'a' collate "POSIX" ; c collate "default" ; (plain collate "POSIX") || c ; text(v)
-- let value: (c collate "default") || c ; coalesce(plain, c) ; nullif(plain, c) ; greatest('a', v) ; list[1] ; list[1:2] ; array[plain, c]
-- let value: array[c]::varchar[] ; case c when v then plain end ; case when c = 'a' then 'b' end ; case id when 1 then plain else c end
-- let value: to_jsonb(c) ->> 0 ; to_jsonb(id) ->> c ; row(c)::text ; t::text ; (t).c ; (row(plain, c)).f1 ; (row(plain, c)).f2 ; format('%s', c)
-- let value: (select c) ; (select plain where c = 'a') ; array(select c) ; (select plain collate "default") || c ; (c in (select c))::text
-- let value: min(c) ; string_agg(plain, ',' order by c) ; string_agg(plain, c) ; max(plain) filter (where c = 'a') ; array_agg(c)
-- let value: mode() within group (order by c) ; min(plain) over (partition by c order by v) ; lag(plain, 1, c) over () ; unnest(list)
-- let value: convert_from('a', 'UTF8') ; pg_typeof(c)::text ; substring(c from 1 for 2) ; trim(c from plain) ; id || c ; current_schema
-- let query: table q ; select lower(x::text) from q ; select (s.r).x from (select q r from q) s ; select * from (select * from q) s
-- let query: select null union all select x from q ; select y from q, lateral (values (null), (x)) w (y)
drop view if exists probe; create view probe as with q as (select ${value} as x from t group by id) ${query}; table collations order by 1;

-- let join: join ; left join ; right join ; full join
drop view if exists probe; create view probe as select c, v, plain from t ${join} u using (c, v, plain); table collations order by 1;

-- let other: select plain from t union select c from t ; select c from t except select plain collate "POSIX" from t
-- let other: select plain from t union all select n from t ; select plain collate "default" from t union select c from t union select v from t
-- let other: select a, b from t, unnest(array[plain], list) f (a, b) ; select f from t, lower(c) f ; select f from t, unnest(list) f
-- let other: select f.* from t, unnest(list) with ordinality f ; select f.* from t, jsonb_each_text(to_jsonb(c)) f
-- let other: select w.* from t, lateral (values (t.*)) w ; values ('a', 'b' collate "C"), ('c' collate "POSIX", 'd')
-- let other: with recursive r (x) as (select c from t union select x || 'a' from r) table r ; select distinct lower(c) from t order by 1 limit 1
-- let other: select lower(c), plain from t group by rollup (1, 2) ; select description from pg_description
-- let other: select table_type::text from information_schema.tables ; select viewname::text, definition from pg_views
-- let other: select collname::text from collations ; select * from u
drop view if exists probe; create view probe as ${other}; table collations order by 1;

-- Conflicts.
-- let conflict: select t.c || u.plain from t, u ; select (t.c || u.plain) collate "C" from t, u ; select length(t.c || u.plain) from t, u
-- let conflict: select t.c || u.plain || (u.c collate "POSIX") from t, u ; select x from (select coalesce(t.c, u.plain) x from t, u) s
-- let conflict: select (plain collate "C") < (plain collate "POSIX") from t ; select (plain collate "C") || (c collate "C") from t
-- let conflict: select c from t union select plain from u ; select c from t union all select plain from u
drop view if exists probe; create view probe as ${conflict}; table collations order by 1;

-- Domains.
create domain code as varchar(5) not null;
create domain identifier as name collate "default";
create table w (id int primary key, d code, plain text);
-- let typed: (select d) ; greatest(d, d) ; coalesce(d, 'a') ; coalesce(d, plain::code) ; nullif(d, d) ; d collate "C" ; (w).d ; min(d)
-- let typed: case when id = 1 then d end ; case when id = 1 then d else d end ; lag(d) over ()
-- let typed: mode() within group (order by d) ; (select o.d from t left join w o on false) ; 'a'::identifier
-- let typed: (select x from (values (d), (d)) v (x)) ; (select d union select d) ; (select d from w full join w o using (d))
-- let typed: (select (s.r).d from (select w r from w) s) ; (select x from coalesce(d) x)
drop view if exists probe; create view probe as select ${typed} as x from w group by id; select collname, atttypid::regtype::text
  from collations, pg_attribute where attrelid = 'probe'::text::regclass;
