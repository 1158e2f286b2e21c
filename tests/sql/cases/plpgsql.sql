-- The statements of PL/pgSQL.

create table accounts (id int primary key, owner text, balance numeric(10, 2));
insert into accounts values (1, 'a', 10), (2, 'b', 20), (3, null, 30);
create domain positive as int check (value > 0);
create procedure increment(inout value int, out label text) language plpgsql as $$ begin value := value + 1; label := 'v' || value; end $$;

-- Returns the result or the error of a function with that body, and undoes its effects.
create function run_body(body text) returns text language plpgsql as $$ declare result text; begin
  execute format('create function f(n int) returns text language plpgsql as %L', body); execute 'select f(3)' into result; raise sqlstate 'UNDO1'; exception
  when sqlstate 'UNDO1' then return result; when others or feature_not_supported then return 'error ' || sqlstate; end $$;

select run_body($$ declare a int := 1; b constant int := a + 1; c numeric(4, 1) default 1.26; d varchar(3); begin d := 12; return concat(a, b, c, d); end $$);
select run_body($$ declare d varchar(3); begin d := 1234; return d; end $$);
select run_body($$ declare a int; b bool; begin a := '7'::text; b := 1; a = a + 1.6; return a::text || b; end $$);
select run_body($$ declare a int not null := 1; begin a := null; end $$);
select run_body($$ declare a positive := 1; begin a := 0; end $$);
select run_body($$ declare a constant int := 1; begin a := 2; end $$);
select run_body($$ declare a int; a int; begin end $$);
select run_body($$ begin missing := 1; end $$);
select run_body($$ begin end $$);
select run_body($$ begin return; end $$);
select run_body($$ begin if true then return 1; end $$);
select run_body($$ <<top>> declare a int := 1; begin declare a int := a + 1; begin top.a := 5; return top.a * 10 + a + f.n + $1; end; end top $$);
select run_body($$ declare m alias for $1; o n%type := 2.4; p accounts.balance%type := 1.005; begin m := m + 1; return concat(n, o, p); end $$);
select run_body($$ begin if n < 0 then return 'a'; elsif null then return 'b'; elseif n = 3 then return 'c'; else return 'd'; end if; end $$);
select run_body($$ begin case n when 1, 2 then return 'low'; when 3, 4 then return 'high'; end case; end $$);
select run_body($$ begin case when n > 5 then return 1; end case; end $$);
select run_body($$ declare s text := ''; begin for i in 1..n loop s := s || i; end loop; for i in reverse 9..n by 3 loop s := s || i; end loop; return s || found; end $$);
select run_body($$ begin for i in 1..null loop end loop; end $$);
select run_body($$ begin for i in 1..2 by 0 loop end loop; end $$);
select run_body($$ declare s text := ''; begin <<a>> for i in 1..4 loop for j in 1..4 loop continue a when j > i; exit a when i = 3; s := s || i || j; end loop; end loop a; return s; end $$);
select run_body($$ begin while n < 9 loop n := n * 2; end loop; loop n := n + 1; exit when n % 5 = 0; end loop; <<b>> begin exit b; n := 0; end; return n; end $$);
select run_body($$ begin exit; end $$);
select run_body($$ declare s text := ''; e int; begin foreach e in array array[1, null, 3] loop s := concat(s, e, ','); end loop; return s; end $$);
select run_body($$ declare e int; begin foreach e in array null::int[] loop end loop; end $$);
select run_body($$ declare a int[]; begin a[2] := 1; a[4] := 2.6; a[0] := a[2] + 1; return a; end $$);
select run_body($$ declare r record; begin select * into r from accounts where id = 2; r.balance := r.balance + 0.111; return r::text || found || to_json(r); end $$);
select run_body($$ declare r record; begin select * into r from accounts where id = 9; return concat(r, r.id, r is null, found); end $$);
select run_body($$ declare r record; begin return r.id; end $$);
select run_body($$ declare r record; begin select 1 as a into r; return r.b; end $$);
select run_body($$ declare r record; s text := ''; begin for i in 1..2 loop execute 'select ' || (array['1', '1 as u, 2'])[i] || ' as v' into r; s := s || r.v * 2; end loop; return s; end $$);
select run_body($$ declare r accounts; q accounts%rowtype; begin r.id := 7; r.balance := 1; q := r; insert into accounts values (q.*); q.id := 8; insert into accounts select q.*; return (select count(*) from accounts) || r::text; end $$);
select run_body($$ declare a int; b text; c int := 5; begin select id, owner into a, b, c from accounts order by id desc; return concat(a, b, c); end $$);
select run_body($$ declare a int; begin select id into strict a from accounts; end $$);
select run_body($$ declare a int; begin select id from accounts where id = 9 into strict a; end $$);
select run_body($$ declare a int; begin update accounts set balance = 0 returning id into a; end $$);
select run_body($$ declare a numeric; c int; begin update accounts set balance = balance + n where id = 1 returning balance into a; delete from accounts where id > 1; get diagnostics c = row_count; return concat(a, c, found); end $$);
select run_body($$ declare a int; begin delete from accounts into a; end $$);
select run_body($$ begin select 1; end $$);
select run_body($$ begin perform 1 from accounts where id = 9; if not found then perform n; end if; return found; end $$);
select run_body($$ begin n := id from accounts; end $$);
select run_body($$ begin n := max(id) from accounts; return n + (select count(*) from accounts); end $$);
select run_body($$ declare id int := 1; begin return (select count(*) from accounts where id = 1); end $$);
select run_body($$ #variable_conflict use_variable declare id int := 1; begin return (select count(*) from accounts where id = 1); end $$);
select run_body($$ #variable_conflict use_column declare id int := 1; begin return (select count(*) from accounts where id = 1); end $$);
select run_body($$ declare r record; s text := ''; begin for r in select * from accounts order by id loop insert into accounts values (r.id + 10); s := s || r.id; end loop; return s || r.id || found; end $$);
select run_body($$ declare a int; b numeric; s numeric := 0; begin for a, b in update accounts set balance = balance * 2 returning id, balance loop s := s + a * b; end loop; return s; end $$);
select run_body($$ declare a int; r record; begin execute format('select count(*) from %I where id >= $1', 'accounts') into a using n - 1; for r in execute 'select $1 as v' using 'x' loop return a || r.v; end loop; end $$);
select run_body($$ begin execute null; end $$);
select run_body($$ begin execute 'select $2' using 1; end $$);
select run_body($$ begin execute 'commit'; end $$);
select run_body($$ begin create table made (a int); execute 'insert into made values (1); insert into made values (2)'; alter table made add b int default 5; return (select sum(a + b) from made); end $$);
select run_body($$ begin raise 'failed'; end $$);
select run_body($$ begin raise division_by_zero; end $$);
select run_body($$ begin raise sqlstate 'AB123' using message = 'm'; end $$);
select run_body($$ begin raise '% %', 1; end $$);
select run_body($$ begin raise using errcode = 'missing'; end $$);
select run_body($$ begin raise; end $$);
select run_body($$ begin raise notice 'a'; raise debug 'b'; raise exception '% is 100%% % %', n, null, true; exception when others then return sqlstate || sqlerrm; end $$);
select run_body($$ declare a text; b text; c text; d text; begin raise using errcode = 'unique_violation', detail = n, hint = 'h'; exception when integrity_constraint_violation then get stacked diagnostics a = message_text, b = pg_exception_detail, c = pg_exception_hint, d = returned_sqlstate; return concat(a, b, c, d); end $$);
select run_body($$ declare a text; b text; begin insert into accounts values (1); exception when sqlstate '22012' or unique_violation then get stacked diagnostics a = constraint_name, b = table_name; return a || b; end $$);
select run_body($$ begin insert into accounts values (4); begin n := 7; insert into accounts values (5); insert into accounts values (1); exception when others then insert into accounts values (6); end; return n || (select string_agg(id::text, '' order by id) from accounts); end $$);
select run_body($$ begin begin n := 1 / 0; exception when no_data_found then return 'inner'; end; exception when division_by_zero then return 'outer'; end $$);
select run_body($$ begin begin n := 1 / 0; exception when others then raise; end; exception when others then return sqlstate; end $$);
select run_body($$ begin begin create table made (a int); set local lock_timeout = '3s'; raise 'undo'; exception when others then null; end; return concat(to_regclass('made'), current_setting('lock_timeout')); end $$);
select run_body($$ begin raise serialization_failure; exception when serialization_failure then return 'caught'; end $$);
select run_body($$ begin null; exception when missing then null; end $$);
select run_body($$ begin assert n = 3; assert n = 4, 'wrong'; exception when others then return 'caught'; end $$);
select run_body($$ declare a int := 1; b text; begin call increment(a, b); call increment(label => b, value => a); return a || b; end $$);
select run_body($$ begin call increment(1, null); end $$);
select run_body($$ begin if n = 0 then return 1; end if; return n * f(n - 1)::int; end $$);
select run_body($$ begin return f(n); end $$);
select run_body($$ begin update accounts set balance = 1 where id = 9; if not found then raise no_data_found; end if; insert into accounts values (1); end $$);
select run_body($$ declare a numeric; b numeric; begin update accounts set balance = balance + 1 where id = 1 returning balance into a; update accounts set balance = balance * 2 where id = 1 returning balance into b; update accounts set balance = a + b where id = 2 returning balance into a; return a; end $$);
select * from accounts;

create function list_squares(n int) returns setof int language plpgsql as $$ begin for i in 1..n loop return next i * i; end loop; return query select -id from accounts order by id; return; return next 0; end $$;
create function list_pairs() returns table (a int, b text) language plpgsql as $$ begin a := 1; return next; b := 'x'; return next; return query execute 'select $1, $2' using 2, 'y'; end $$;
create function list_rows() returns setof accounts language plpgsql as $$ declare r record; begin for r in select * from accounts order by id loop return next r; end loop; end $$;
create function list_mismatch() returns setof int language plpgsql as $$ begin return query select 1::int8; end $$;
create function get_outputs(a int, out b int, out c text) language plpgsql as $$ begin b := a; if a > 1 then return; end if; c := 'set'; end $$;
create function get_row(n int) returns accounts language plpgsql as $$ declare r accounts; begin select * into r from accounts where id = n; return r; end $$;
create function get_nothing() returns void language plpgsql as $$ begin end $$;
-- let source: list_squares(2) ; list_pairs() ; list_rows() ; list_mismatch() ; get_outputs(1) ; get_outputs(2) ; get_row(1) ; get_row(9) ; get_nothing()
select ${source}::text;
select * from ${source};

create function fail(code text) returns int language plpgsql stable as $$ begin raise using errcode = code; end $$;
-- let code: 'P0002' ; 'AB123'
update accounts set balance = coalesce(balance, fail(${code})) where id = 1;
update accounts set balance = fail(${code}) where id = 9;
update accounts set balance = fail(${code}) where id = 1;
select id from accounts where coalesce(id, fail(${code})) = 1;

do $$ begin if not exists (select from accounts where id = 4) then insert into accounts values (4); end if; end $$;
do language plpgsql 'begin insert into accounts values (5); raise check_violation; end';
do $$ declare name text; begin for name in values ('first'), ('second') loop execute format('create table %I (a int)', name); end loop; end $$;
select id from accounts union all select a from second;

-- let unsupported: declare c cursor for select 1; begin end ; begin commit; end ; begin perform '1'::money; exception when others then null; end
-- expect: 0A000
do $$ ${unsupported} $$;
