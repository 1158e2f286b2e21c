-- Functions and procedures in the catalog, and the ways to call them.

create table accounts (id int primary key, owner text, balance numeric(10, 2) not null default 0);
insert into accounts values (1, 'a', 10), (2, 'b', 20), (3, null, 30);
create type state as enum ('open', 'closed');
create domain positive as int check (value > 0);

create function add(a int, b int default 10) returns int language sql immutable as 'select a + $2';
create function add(a text, b text) returns text language sql strict as 'select a || coalesce(b, ''null'')';
create function add(a numeric, b numeric, c numeric default 0.5) returns numeric language sql as 'select a + b + add.c';
-- let call: 1 ; 1, 2 ; 1.0, 2 ; 'a', 'b' ; 'a', null ; b => 1, a => 2 ; 1, c => 3, b => 2 ; 1, a => 2 ; true ; 1::int8, 2 ; d => 1 ; 1, 2, 3, 4 ; '1', 2
select add(${call});
select * from add(${call});
-- parameters: ["3"]
select add($1, 4);
select add(id), add(sum(id)::int) from accounts group by id having add(id) > 11 order by add(id) desc;
select id from accounts where add(id, 1) = 3;
select id from accounts where id = add(1, 1) group by id having count(*) < add(1);
update accounts set balance = add(10) where id = add(1, 1) returning *;
delete from accounts where balance = add(1) or add(0) < 0;
select a.id, b.id from accounts a left join accounts b on b.id = add(a.id, 1) order by 1;
select sum(add(id)), max(add(id)) filter (where add(id) < 13) from accounts;
select id, sum(add(id)) over (order by add(id)) from accounts order by 1 limit (select add(1, 1));
select (select add(a.id, b.id) from accounts b where b.id = 2) from accounts a order by 1;
-- let misuse: add(distinct 1) ; add(1) over () ; add(1) filter (where true)
select ${misuse};
create function length(value int) returns int language sql as 'select 42';
create function lower(value text) returns text language sql as $$select 'hidden'$$;
select length(1), length('abc'), lower('A');
create function total(variadic items numeric[]) returns numeric language sql as 'select sum(item) from unnest(items) item';
select total(1), total(1, 2.5, '3');
select total();

create function divide(a int, b int, out quotient int, out remainder int) language sql as 'select a / b, a % b';
create function twice(inout value int) language sql as 'select value * 2';
create function list_accounts(minimum numeric) returns setof accounts language sql stable as 'select * from accounts where balance >= minimum order by id';
create function list_owners() returns table (id int, owner text) language sql as 'select id, owner from accounts order by 1';
create function list_ids() returns setof int language sql as 'select id from accounts order by 1';
create function first_account(id int) returns accounts language sql as 'select a from accounts a where a.id >= $1 order by id';
create function describe(account accounts) returns text language sql as 'select account.owner || $1.balance || (account).id';
create function list_arrays() returns setof int[] language sql as 'values (array[1, 2]), (null)';
-- let source: divide(7, 2) ; twice(4) ; list_accounts(15) ; list_accounts(99) ; list_owners() ; list_ids() ; first_account(2) ; first_account(9) ; list_arrays()
select ${source}::text;
select * from ${source};
select * from ${source} as named;
select named from ${source} with ordinality as named;
select count(*) from ${source};
select (divide(7, 2)).remainder, (first_account(1)).balance, (list_accounts(15)).id;
select a.id, b.* from accounts a left join lateral list_accounts(a.balance + 1) b on true order by 1, 2;
select * from rows from (list_ids(), divide(7, 2), generate_series(1, 2));
select describe(a), describe(first_account(a.id + 1)) from accounts a order by id;

create function close_state(value state default 'open') returns state language sql as 'select case value when ''open'' then ''closed''::state else value end';
create function echo_state(value state default 'open') returns state language sql as 'select value';
create function decrement(value positive) returns positive language sql as 'select (value - 1)::positive';
create function round_balance(value accounts.balance%type) returns accounts.balance%type language sql as 'select value';
select close_state(), close_state('closed'), round_balance(1.234);
alter type state rename value 'open' to 'active';
select echo_state();
-- let number: 2 ; 1 ; 0
select decrement(${number});

create procedure deposit(account int, amount numeric default 1) language sql as 'update accounts set balance = balance + amount where id = account';
create procedure read_balance(account int, out balance numeric, inout calls int) language sql as 'select balance, calls + 1 from accounts where id = account';
call deposit(1);
call deposit(amount => 5, account => 1);
-- parameters: ["1", "2.5"]
call deposit($1, $2);
call read_balance(1, null, 4);
-- let invalid: call add(1) ; select deposit(1) ; call missing() ; call deposit((select 1)) ; call read_balance(1, 4)
${invalid};

-- let definition: add(a int, b int) returns int language sql as 'select 1' ; f() returns int as 'select 1' ; f() language sql as 'select 1'
-- let definition: f() returns int language sql as 'select 1, 2' ; f() returns int language sql as 'select true' ; f() returns int language sql as 'select * from missing'
-- let definition: f() returns int language sql as 'delete from accounts' ; f() returns int language sql as 'selec' ; f() returns int language sql as 'select $1'
-- let definition: f(a int, a int) returns int language sql as 'select 1' ; f(a int default 1, b int) returns int language sql as 'select 1' ; f(out a int) returns text language sql as 'select 1'
-- let definition: f(variadic a int) returns int language sql as 'select 1' ; f(a missing) returns int language sql as 'select 1' ; f() returns int language sql stable volatile as 'select 1'
-- let definition: f() returns int language sql cost 0 as 'select 1' ; f() returns int language sql rows 5 as 'select 1' ; f() returns int language sql set missing = 1 as 'select 1' ; f() returns int language sql as ''
create function ${definition};
-- let replacement: add(a int, b int default 1) returns int8 ; add(c int, b int default 1) returns int ; add(a int, b int) returns int ; add(a int, b int default 20) returns int
create or replace function ${replacement} language sql as 'select $1 + $2';
select add(1);

create view sums as select id, add(id) as sum, d.* from accounts, divide(id, 2) d;
create view owners as select * from list_owners();
create table invoices (id int primary key, number int default add(1, 2));
alter function add(int, int) rename to plus;
alter function list_owners rename to owner_rows;
insert into invoices values (1) returning *;
select * from sums order by id;
select * from owners order by id;
select pg_get_expr(adbin, adrelid) from pg_attrdef where adrelid = 'invoices'::regclass;
alter function plus stable strict security definer parallel safe cost 5 set lock_timeout = '1s';
comment on function plus is 'adds';
select obj_description('plus(int, int)'::regprocedure, 'pg_proc'), 'plus'::regproc, 'plus(int4, int4)'::regprocedure;
select proname, prokind, provolatile, proparallel, proisstrict, prosecdef, proretset, procost, prorows, pronargs, pronargdefaults, provariadic, proargmodes, proargnames, proconfig, proacl, prosrc,
  pg_get_function_arguments(oid), pg_get_function_identity_arguments(oid), pg_get_function_result(oid), pg_get_functiondef(oid), pg_function_is_visible(oid)
from pg_proc where pronamespace = current_schema()::regnamespace;

-- let target: function add ; function missing ; function plus(text) ; procedure plus(int, int) ; function plus ; function divide(int, int) ; type state ; domain positive ; function if exists missing(), plus(missing)
drop ${target};
drop function plus, divide cascade;
select * from sums;
insert into invoices values (2) returning *;
drop routine deposit, read_balance(int, int);
alter table accounts add column note text default 'new', drop column owner;
select * from list_accounts(25);
drop table accounts cascade;
drop type state cascade;
select proname from pg_proc where pronamespace = current_schema()::regnamespace;

-- let unsupported: create function f(anyelement) returns int language sql as 'select 1' ; create function f() returns int language c as 'f' ; create function f() returns int return 1
-- let unsupported: create index on invoices (length(id)) ; alter table invoices add check (length(id) > 0) ; create domain d as int default length(1)
-- expect: 0A000
${unsupported};
