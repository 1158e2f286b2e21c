-- Policies and security barriers.

create role tenant_user;
do $$ begin execute format('grant all on schema %I to tenant_user', current_schema()); end $$;
create table accounts (id int primary key, tenant int, balance int, email text unique, is_frozen bool default false);
create table numbers (id int primary key);
insert into accounts select i, i % 2, i % 2 * 10, 'e' || i, i = 5 from generate_series(1, 8) i;
insert into numbers select generate_series(1, 4);
create function is_allowed(tenant int) returns bool language sql stable as $$ select tenant = current_setting('app.tenant')::int $$;
create function reveal(tenant int) returns bool language plpgsql as $$ begin assert tenant = 1; return true; end $$;
create view own_accounts with (security_barrier) as select * from accounts where is_allowed(tenant);
grant all on accounts, numbers, own_accounts to tenant_user;
alter table accounts enable row level security;
create policy own_rows on accounts to tenant_user using (false);
create policy unfrozen on accounts as restrictive for update using (not is_frozen) with check (balance >= 0);
create policy gifts on accounts for insert with check (tenant = 7);
set app.tenant = 1;

-- let policy: tenant = 1 ; tenant = current_setting('app.tenant')::int ; is_allowed(tenant)
-- let leak: true ; 1 / balance = 0 ; reveal(tenant) ; a.id = 2 and 1 / balance = 0 ; email = 'e2' and reveal(tenant) ; a.id in (select id from numbers where 1 / balance = 0) ; a.id = 2 or a.id = 3 and 1 / balance = 0
-- let read: select * from accounts a ; select * from own_accounts a ; select * from numbers join accounts a using (id) ; select * from numbers left join accounts a on a.id = numbers.id and 1 / balance = 0 ; update accounts a set balance = 1 / balance from numbers n ; delete from accounts a
rollback; begin; alter policy own_rows on accounts using (${policy}); set local role tenant_user; ${read} where ${leak};
-- let write: insert into accounts values (9, 1) ; insert into accounts values (9, 0) ; insert into accounts values (9, null) ; insert into accounts values (9, 7) ; insert into accounts values (9, 7) returning id
-- let write: update accounts set balance = 3 ; update accounts set balance = -1 ; update accounts set tenant = 0 where id = 1 ; update accounts set id = id + 20 ; insert into accounts select id + 20, tenant from accounts
-- let write: insert into accounts values (2, 1) on conflict do nothing ; insert into accounts values (2, 1) on conflict (id) do update set email = 1 / accounts.balance where 1 / accounts.balance = 0
-- let write: insert into accounts values (1, 1), (9, 1) on conflict (id) do update set balance = 4 ; insert into accounts values (1, 1) on conflict (id) do update set tenant = 0 ; insert into accounts values (9, 0) on conflict (id) do update set balance = 4
-- let write: insert into accounts values (1, 0) on conflict do nothing ; with moved as (update accounts set tenant = 0) select 1
rollback; begin; alter policy own_rows on accounts using (${policy}); set local role tenant_user; ${write}; reset role; select * from accounts;
rollback;

alter policy own_rows on accounts using (is_allowed(tenant));
set role tenant_user;
update accounts set tenant = 0 where id = 1;
copy accounts to stdout;
drop policy own_rows on accounts;
reset role;

-- A cached plan is not shared between roles, and foreign keys ignore policies.
create function count_accounts() returns bigint language plpgsql as $$ begin return (select count(*) from accounts); end $$;
create table cards (id int primary key, account int references accounts on delete cascade);
alter table cards enable row level security;
create policy issued on cards for insert with check (true);
grant all on cards to tenant_user;
prepare read_account as select *, count_accounts() from accounts where id = $1;
prepare credit_account as update accounts set balance = balance + 1 where id = $1;
-- let role: none ; tenant_user ; none ; tenant_user
-- let call: execute read_account(1) ; execute read_account(2) ; execute credit_account(2) ; select * from accounts where id = 2 ; select * from accounts where id = 5 for update ; select count(*) from accounts
-- let call: insert into cards values (1, 2) ; select * from accounts order by id limit 2 ; select * from accounts order by id limit 2 for update skip locked
rollback; begin; set local role ${role}; ${call};
rollback;
set role tenant_user;
insert into cards values (1, 1), (2, 2);
delete from accounts where id = 1;
set row_security = off;
select * from accounts;
reset row_security;
reset role;
select * from cards;
drop table cards;

select polname, polcmd, polpermissive, pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid) from pg_policy where polrelid = 'accounts'::regclass;
-- let invalid: create policy gifts on accounts ; drop policy missing on accounts ; create policy p on accounts for insert using (true) ; create policy p on accounts using (1) ; alter table accounts alter is_frozen type text ; alter table accounts drop is_frozen ; drop function is_allowed
drop view own_accounts;
${invalid};
-- expect: 0A000
create policy p on accounts using (id in (select id from numbers));
drop function is_allowed cascade;
select polname from pg_policy where polrelid = 'accounts'::regclass;
drop table accounts, numbers;
do $$ begin execute format('revoke all on schema %I from tenant_user', current_schema()); end $$;
drop role tenant_user;
