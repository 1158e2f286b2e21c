-- Loops and triggers whose writes overlap or are batched.
create table accounts (id int primary key, balance int check (balance >= 0), version int default 0);
create table entries (id int primary key, account_id int references accounts, amount int);
create table totals (id int primary key, total bigint);
insert into accounts select n, 100 from generate_series(0, 9) n;

do $$ begin
    for n in 1..200 loop
        insert into entries values (n, n % 10, n);
        update accounts set balance = (balance * 3 + n) % 1000 where id = n % 10;
        if n % 50 = 0 then insert into totals select n, sum(balance) from accounts; end if;
        if n % 3 = 0 then delete from entries where id = n - 1; end if;
    end loop;
end $$;
select * from accounts order by id;
select * from totals order by id;
select count(*), sum(id) from entries;

-- The first error counts.
do $$ begin
    for n in 301..400 loop
        insert into entries values (case n when 320 then 1 else n end, case n when 310 then 99 else 1 end, 1 / (330 - n));
    end loop;
end $$;
select count(*) from entries;

-- FOUND and ROW_COUNT need each result.
create function count_found() returns int language plpgsql as $$
declare total int := 0;
begin
    for n in 0..19 loop
        update accounts set balance = balance + 1 where id = n;
        total := total + found::int;
    end loop;
    return total;
end $$;
create function count_rows() returns int language plpgsql as $$
declare total int := 0; row_count int;
begin
    for n in 0..19 loop
        update accounts set balance = balance + 1 where id = n;
        get diagnostics row_count = row_count;
        total := total + row_count;
    end loop;
    return total;
end $$;
select count_found(), count_rows();

create function post_entry() returns trigger language plpgsql as $$
begin
    if new.amount = 0 then raise division_by_zero; end if;
    update accounts set balance = balance + new.amount where id = new.account_id;
    return null;
end $$;
create trigger post_entry after insert on entries for each row execute function post_entry();
insert into entries select n, n % 10, n from generate_series(1001, 1300) n;
insert into entries select n, n % 10, case n when 2020 then -999999 when 2021 then 0 else 1 end from generate_series(2001, 2030) n;
begin isolation level read committed;
insert into entries select n, n % 10, -1 from generate_series(3001, 3100) n;
select * from accounts order by id;
commit;

-- A BEFORE trigger sees the earlier rows, however it reads them.
create function count_versions() returns bigint language sql as 'select sum(version) from accounts';
create function set_version() returns trigger language plpgsql as $$ begin return new; end $$;
create trigger set_version before update of balance on accounts for each row execute function set_version();

create or replace function set_version() returns trigger language plpgsql as $$
begin new.version := old.id + (new.balance is distinct from old.balance)::int; return new; end $$;
update accounts set version = 0;
update accounts set balance = 1;
select version from accounts order by 1;

create or replace function set_version() returns trigger language plpgsql as $$
begin new.version := 1 + (select sum(version) from accounts); return new; end $$;
update accounts set version = 0;
update accounts set balance = 1;
select version from accounts order by 1;

create or replace function set_version() returns trigger language plpgsql as $$
begin new.version := 1 + sum(version) from accounts; return new; end $$;
update accounts set version = 0;
update accounts set balance = 1;
select version from accounts order by 1;

create or replace function set_version() returns trigger language plpgsql as $$
begin new.version := 1 + count_versions(); return new; end $$;
update accounts set version = 0;
update accounts set balance = 1;
select version from accounts order by 1;
