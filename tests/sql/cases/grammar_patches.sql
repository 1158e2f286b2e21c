-- The syntax for which libpg_query differs from PostgreSQL's parser.

-- let typed: interval $1 day ; interval $1 ; interval (3) $1 ; interval $1 hour to minute ; date $1 ; pg_catalog.text $1 ; int $1
-- let typed: numeric(5, 2) $1 ; bpchar(3) $1 ; timestamp with time zone $1 ; extract($1 from date '2024-03-01')
-- parameters: ["30"]
select ${typed};
prepare typed_parameter as select ${typed};
-- let cast: $1::interval day ; cast($1 as interval day) ; upper($1) ; substring('text' for $1) ; interval '30' day * $1
-- parameters: ["30"]
select ${cast};
-- parameters: ["day"]
select pg_catalog.extract($1, date '2024-03-01');

set app.tenant = 'kept';
-- let setting: app.tenant = $1 ; local app.tenant to $1 ; search_path = public, $1 ; schema $1 ; role $1 ; session authorization $1 ; time zone $1
set ${setting};
-- parameters: ["a"]
set ${setting};
set app.tenant = 'changed'; commit; set app.other = $1;
show app.tenant;
create role grammar_role password $1;
create role grammar_role;
-- let password: password $1 ; encrypted password $1
alter role grammar_role ${password};
create role grammar_member login password 'secret' in role grammar_role;
drop role grammar_member, grammar_role;

-- let test: in ('b') ; like 'b' ; ilike 'b' ; similar to 'b' ; between 'b' and 'c'
select 'a' not /* é /* nested */ */ ${test}, '/* kept */' as "-- kept";
select 'a' not -- comment
  ${test};
select x from (values (1), (null)) v (x) order by x nulls /* comment */ first;
select x from (values (1), (null)) v (x) order by x desc nulls/**//**/last;
select timestamp with /* comment */ time zone '2024-03-01 00:00+02';
select * from generate_series(5, 6) with /* comment */ ordinality;
select U&'d!0061t\' /* comment */ uescape /* comment */ '!' as U&"!0061" /* comment */ uescape '!';
select 'a' -- comment
  -- comment
  'b', E'c' -- comment
  '\' /* kept */ ' where 'ab' = 'a' -- comment
  'b';
select 'a' /* comment */
  'b';
select 'a' /* comment */ -- comment
  'b';
select 1 not /* comment */ in (2) /* unterminated;
