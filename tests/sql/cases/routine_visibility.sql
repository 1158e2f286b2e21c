-- What the queries of a routine see, and with which role and settings they run.

create table items (id int primary key, amount int);
create table log (id int primary key);
create table children (id int references log);
create function count_volatile() returns bigint language sql volatile as 'select count(*) from log';
create function count_stable() returns bigint language sql stable as 'select count(*) from log';
create function count_indirectly() returns bigint language plpgsql stable as 'begin return count_stable(); end';
create function write_log(n int) returns int language sql as 'insert into log values (n) returning id';
create function write_and_count(n int) returns bigint language plpgsql as 'begin perform write_log(n); return count_stable(); end';
create function write_stable() returns int language plpgsql stable as 'begin delete from log; return 1; end';
create function try_log(n int) returns bool language plpgsql as 'begin insert into log values (n); return true; exception when unique_violation then return false; end';
create function try_divide(n int) returns int language plpgsql as 'begin return 6 / n; exception when others then return -1; end';

-- let step: truncate items, log, children
-- let step: select write_log(1), count_volatile(), count_stable(), count_indirectly(), write_and_count(2)
-- let step: select write_log(n), count_volatile(), count_stable() from generate_series(3, 5) n
-- let step: select count(*) from write_log(6)
-- let step: insert into log select count_volatile() + 1 from generate_series(1, 3) returning id
-- let step: insert into log values (count_volatile() + 1), (count_volatile() + 1) returning id
-- let step: insert into log values (20) returning count_volatile(), count_stable()
-- let step: insert into items select n, write_log(n + 100) from generate_series(1, 4) n
-- let step: update items set amount = write_log(amount + 100) returning *
-- let step: delete from items where id = 4 returning write_log(300)
-- let step: insert into children values (write_log(400))
-- let step: select n, try_log(n) from generate_series(10, 14) n
-- let step: insert into items select n + 10, try_divide(n) from generate_series(-2, 2) n
-- let step: insert into items select 20, try_divide(n) from generate_series(-2, 2) n
-- let step: insert into items values (1, 0) on conflict (id) do update set amount = write_log(500)
-- let step: select * from items
-- let step: select * from log
-- let step: begin
-- let step: declare counts cursor for select count_stable(), count_volatile() from generate_series(1, 2)
-- let step: fetch counts
-- let step: delete from log where id < 100
-- let step: fetch counts
-- let step: commit
set default_transaction_isolation = 'repeatable read';
${step};
set default_transaction_isolation = 'read committed';
${step};

select write_stable();
-- let unsupported: insert into log values (write_log(1) + 1) ; alter table items add column c int default count_volatile() ; declare held cursor with hold for select write_log(1)
-- expect: 0A000
${unsupported};
alter table items add column c int default try_divide(0);
select distinct c from items;

create function get_setting() returns text language sql set app.tenant = 'inner' as 'select current_setting(''app.tenant'')';
create function change_setting(is_local bool) returns text language sql set app.tenant = 'inner' as 'select set_config(''app.tenant'', ''changed'', is_local)';
create function find_log() returns bigint language plpgsql set search_path = '' as 'begin return (select count(*) from log); end';
set app.tenant = 'outer';
-- let call: get_setting() ; change_setting(true) ; change_setting(false) ; find_log()
select ${call}, current_setting('app.tenant');
show app.tenant;

create role routine_user;
do $$ begin execute format('grant usage on schema %I to routine_user', current_schema()); end $$;
create function count_as_owner() returns text language sql security definer as 'select count_stable() || '' '' || (current_user = session_user)';
create function fail_as_owner() returns int language sql security definer as 'select 1 / (count(*) * 0)::int from log';
create function set_role() returns text language sql security definer as 'select set_config(''role'', ''none'', false)';
create view owner_counts as select count_as_owner();
grant select on owner_counts to routine_user;
set role routine_user;
-- let privileged: count_stable() ; count_as_owner(), current_user ; fail_as_owner() ; set_role() ; current_user ; * from owner_counts ; has_function_privilege('count_as_owner()', 'execute')
select ${privileged};
do $$ begin perform fail_as_owner(); exception when division_by_zero then perform from log; end $$;
drop function count_as_owner;
reset role;
revoke execute on function count_as_owner from public;
set role routine_user;
select ${privileged};
reset role;
grant all on function count_as_owner() to routine_user;
set role routine_user;
select count_as_owner();
reset role;
drop view owner_counts;
do $$ begin execute format('revoke usage on schema %I from routine_user', current_schema()); end $$;
drop role routine_user;
do $$ begin execute format('revoke all on all functions in schema %I from routine_user', current_schema()); end $$;
drop role routine_user;
