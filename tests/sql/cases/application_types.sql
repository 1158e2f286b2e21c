-- Bit strings, inet, tsvector, composite types and the functions of extensions.

-- let value: B'0101' as bits ; X'1f'::varbit ; '101'::bit(5) ; '10110'::varbit(3) ; '2'::bit ; ('x' || md5('a'))::bit(64)::bigint ; X'ffffffff'::int ; X'1ffffffff'::int ; get_bit(B'010', 1) ; get_bit(B'010', 3) ; B'01' < B'1'
-- let value: '10.1.2.3'::inet ; '10.1.2.3/8'::inet ; '::ffff:1.2.3.4'::inet ; '2001:db8::1/64'::inet ; '1.2.3.4/33'::inet ; 'x'::inet ; array['1.1.1.1'::inet] ; '1.1.1.1'::inet::text
-- let value: 'b a b'::tsvector ; $$'it''s':3A,1 a\ b:2 c:20000b$$::tsvector ; 'a:0'::tsvector ; $$'open$$::tsvector ; ''::tsvector ; int8send(258) ; int4send(-1)
-- let value: regexp_matches('x serials, id  serial,', '\m(\w+)\s+serial\M') ; 'ab' ~ '\mb' ; 'ab' ~ 'a\M'
select ${value};
-- binary
select ${value};
select hashtext(t), hashtextextended(t, 0), hashtextextended(t, -i * 5000000000) from generate_series(0, 30) i, left('é' || md5('a'), i) t;
select a::inet from unnest(array['::1', '10.0.0.9/8', '10.0.0.1', '9.0.0.0', '10.0.0.0/16']) a order by 1;

create type request as (account text, amount numeric(8, 2));
create function sum_requests(variadic requests request[]) returns text language plpgsql as $$ declare r request; total numeric := 0; begin foreach r in array requests loop total := total + r.amount; end loop; return total || (select string_agg(account || n, ',' order by n) from unnest(requests) with ordinality u (account, amount, n)); end $$;
create function list_requests(requests request[]) returns setof request language sql as 'select r.account, r.amount from unnest(requests) r';
-- let query: sum_requests(('a', 1), ('b', '2.555')) ; * from list_requests(array[('a', 1)::request, null]) ; * from list_requests(array[('a', 1), ('b', 2)]::request[]) ; * from list_requests('{}')
-- let query: (('a', 1)::request).amount ; ('a', 1, 2)::request ; (null::request)::text is null
select ${query};
alter type request alter attribute amount type int, add attribute note text;
select ('a', 1.6, 'n')::request::text;
-- let invalid: drop type request ; create type request as (a int) ; create type twice as (a int, a int) ; alter type request drop attribute missing ; alter type request add value 'a'
${invalid};
-- let unsupported: create table t (r request) ; select '(a,1,n)'::request ; create view v as select (('a', 1, 'n')::request).note
-- expect: 0A000
${unsupported};
drop type request cascade;

create extension pgcrypto;
create extension pgcrypto;
create extension if not exists "uuid-ossp";
select digest('a', 'sha1'), hmac('a', 'key', 'sha256'), length(gen_random_bytes(9)), length(uuid_generate_v4()::text);
select digest('a', 'missing');
select extname, extversion from pg_extension where extname <> 'plpgsql';
-- let missing: create extension ltree ; select armor('a')
-- expect: 0A000
${missing};
drop extension pgcrypto, "uuid-ossp";
select uuid_generate_v4();
